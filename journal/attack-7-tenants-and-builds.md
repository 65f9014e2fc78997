# A non-author tries tenants and builds

All of it ran on one cluster of real processes with TLS: two workers, two schedulers, two collectors and three ledger nodes. The first builds ran before it had any tenant.

## What broke, and is mended

| | how it was seen |
|---|---|
| **A create got a tag's old image**, after a build that had found the tag just moved by another | 3 times of 3. `swarmbox run` hid it, and a bare create showed it. |
| The same, if the collector that a scheduler asked was paused | On the cluster. Refusing such creates made them wait 16 s, so a second collector is now asked. |
| **A failed read of the store made `ADD` copy an archive unopened**, and the step succeeded, so that tree would be cached | By reading, and then in a unit test. |
| A build with the right secret file got the failure of one with the wrong file | On the cluster. Only secrets in the environment had been compared. |
| A piece that the store had damaged was the Dockerfile's failure | By reading. It is now sent once more. |
| A tag's move outlived its call, and a renewal of its record could undo one | By reading. Only the first has a test. |
| Dockerfiles of up to 1 MiB, with nested `${`, many instructions or costly patterns, kept a scheduler busy after their calls had ended | Together they took it to 899 MiB and three cores. Each is now refused within 2 s, under 200 MiB. |
| A path of 400,000 names, and an archive of headers alone, kept a collector busy | Refused in 0.2 s and 33 s. |
| A removed tenant's build went on making sandboxes, with no cap | All 40 steps of one ran. |
| One tenant could take all of a collector's places for steps | By reading, with no test. |
| A scheduler with no map let an operator's token reach every tenant. A pending snapshot was shown to a stranger if its owner could not be asked. | By reading. Only the first has a test. |

The bounds count work and not time, since a deadline would blame a Dockerfile for a busy machine.
The price of a true tag is that creates by tag are refused while the store is down.

## What held

- 3,654 HTTP calls by ID, by another tenant and by an operator, from the moment of each create: all got 404. For 954 of them, workers, ledgers and a scheduler were being paused for 3 s each.
- Run names with `~`, another's feed cursor, snapshots in `COPY --from` and in mounts, the proxy, the live page's data, operators' calls and revoked tokens. A warm template's key has its tenant, by reading.
- 169 builds by three tenants, one under a cap, each checked by reading its tag, while nodes of every role were paused, three were killed and the store was taken away: all were right.
- 40 builds of one failing Dockerfile all got its failure. Parallel stages finish under a cap of one sandbox. A `RUN` whose layer was deleted runs again. A `RUN` reaches a permitted port and not the next.
- Other encodings and line ends give the same tree or a refusal, but for two: a `COPY` heredoc keeps its CRLF, and a `.dockerignore` whose lines end in CR alone hides nothing.

Both checks under faults were repeated after the mends. All 140 builds were right. Of 4,014 strangers' calls, one status read got 200 and `accepted`, with its worker's name but no run and no labels.
That came while nodes were being paused, and [the documents allow it](../docs/tenants.md#limits).

## Left open

- The store has no conditional write. A collector that is paused in the very write of a tag can still undo a later move.
- A scheduler that hears no ledger serves revoked tokens. That was read and not run, and is now in the documents.
- A `RUN` that is larger than its tenant's whole cap is reported as its line's failure, with the true reason.
- The error for a wrong feed cursor shows the caller's own run as `tenant~run`.
