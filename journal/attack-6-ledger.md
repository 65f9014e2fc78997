# A non-author attacks leases, clones, partial answers and the faster results

The machine's load average was between 100 and 370, so no time here is a measurement.

## What broke

| what | how it was found | now |
|---|---|---|
| A witness with no map answered a key with an expired sandbox, after another seat had given the key a new one. It went by published bindings that were 7 s old. | Seed 93 of the simulation | Mended. It leaves out what may have expired, and uses the rest for 17 s at most. |
| A ledger that had waited for its workers gave 503 for a sandbox just after the first came back. | Seed 1 of the long simulation | [The rule was wrong](replaced-tests.md). |
| [A clone that lagged](bugs/clone-of-a-running-machine.md) was renewed for as long as it stayed behind. | Reading, and then a test | Mended. |
| A late copy of a `KillRun` that had succeeded could be kept for an absent cell, and kill later sandboxes. | Reading. A paused scheduler does not show it, since it refuses what it finds on waking. | Mended. A kept kill names its call. |
| A collector's sweep wrote its ballast while a test removed the directory. | 3 runs of 16 | Mended in the tests' store: none of 54. |
| The SDK's `results()` waited 10 minutes with `patience_s=10`, and had not ended, while one cell of three was stopped. 56 of 60 jobs had run in the others. | A running cluster | Mended: nothing called `Absence.on_status`. The other four had gone to the silent cell before its fence, though the rest had free slots. That is **open**. |
| Eight callers who wait by ID made 726 segments for 906 results in 10 s. With their marks that is 3.6 times what `P12.batched` allows. | A running cluster | **Open.** The limits allow it, so the rule and the design disagree. |

## What held

- **Cells that flap.** Two cells' ledgers were stopped eight times, for 3 to 13 s, with keys kept for 6 s. Four trainers kept reopening their runs, and 16 readers followed partial feeds through two schedulers.
  Each of 465 jobs had one sandbox, and each reader got each result once. 1,149 of 3,359 pages lacked a cell.
- **Sixteen SDK clients on 16 slots** got every result. They were refused 14,442 and 12,891 times with early tries, and 17,598 and 4,842 times without, so noise hides any difference.
- **The lease model with two replicas and four entries** showed no error in 55 million states. That search was by bit state, and was stopped after 10 minutes, so it proves nothing.
- **By reading only:** a replaced process gets no echo, so `Unapplied` does not pass there. One process never contradicts its own publishes. Logs of 0.4.0 reach none of the new branches.
  The store syncs before it drops its pages, and no pooled buffer is used after it is put back. A run's end never moves a cursor past an entry. Zones only rank seats.
