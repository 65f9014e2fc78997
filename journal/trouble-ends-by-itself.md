# Trouble ends by itself

A model that stressed 77872e88 found three storms of one shape, and a fourth that came of replacing witnesses too soon. In each, what a node did
about a fault cost more the longer the fault lasted, or the more work waited behind it. The rule is now: **every loop that tries again
backs off with jitter, and what is in flight to a peer has a bound.** Package `async/backoff` has both. [Witnesses' seats](witness-seats.md) has the fourth.

All runs had four cores of a busy machine, and each figure is one run. So trust the counts before the times.

## Dials

400 simulated workers take 530 creates a second. Each ledger's link carries 2.5 times its usual packets and queues 3 s of them, and stalls for 10 s.

| a dial | SYNs a second, for each connection | serving after the stall |
|---|---|---|
| an attempt every 200 ms for ever, each of 2.2 s (77872e88) | 15 | never: no create in 39 s |
| the same for 5 s, and then one every 2 s (the finder's trial) | 15, then 1.5 | 10 s, which is all that is promised |
| one patient attempt of 3 to 4 s, and for 5 s hasty ones that end before TCP repeats their SYN | 6, then 1 | 8 s |
| the same, with 6 s of haste counted from the start of the silence, and patient attempts of 5 to 6 s (**chosen**) | 6 for 3 s, then 1 | 7 s |

- **A stale SYN costs about three packets.** The ledger answers it and repeats that answer, and the worker resets each. Those resets join the same queue.
  That is why the 4 s after the stall had more packets than the stall itself, and why haste must be short as well as slow.
- A connection is dropped after 3 s of silence, so a cut is already that old when its dial begins. Counting from there halves the haste, and still covers a harmless cut.
- The clock of haste belongs to the peer, not to one call of `Dial`. A dial that connected and then failed its greeting used to begin the haste again.
- **What it costs.** A link that is mended *and* has a round trip of over 0.95 s is found by the patient attempt alone, up to about 4 s later than before.
  No lease survives both a cut and such a link anyway. We looked for a way to keep a socket open without its SYN being repeated, and know of none.
- A port that refuses is dialled about 1.3 times a second after 5 s, where it was 2.

## Snapshots

Each pending snapshot tried every collector about once a second. Each try began with a dry run that read the store, and only then was its layer refused, since a collector took four at once.
After an outage of 30 s the dry runs took all of the store's 2,000 requests a second, and a restart lost 535 of 698 snapshots. Now all 698 are stored, and the store ends at 691 requests a second, against 657 before the outage.

- A worker has 16 *turns*, and a turn whose try failed rests before it is given again. A plain semaphore bounds what is in flight but not the rate, since a store that says 503 fails a try in a millisecond.
  With the store away, 25 pending snapshots made 1,206 requests in 5 s, and 125 made 1,137.
- The finder showed that a bound at the worker is enough for two workers. It still grows with the fleet, so a collector has turns too, and refuses the dry run before it reads. We did not measure the two bounds apart.
- A layer whose dry run was admitted waits up to 2 s for room, so that work which has been paid for is finished. Room is counted in parts, so a collector takes sixteen small layers at once, or four large ones.
- A snapshot gives its turn up while it fetches another worker's layer. Otherwise sixteen forks of one frozen worker's snapshot would hold up every other.

The records of images' names had the same shape, with one loop for each name, and have turns too.

## A registry's 429

With no `Retry-After`, ten images made 1,092 requests in 30 s. They now make 68, and 4 of those in the second half. Three designs were weighed on paper:

| | |
|---|---|
| a backoff for each repository | The load still grows with the images. A first pause long enough for an hourly limit punishes a limit by the second. |
| one pause for the whole registry | One repository's 429, as from a proxy for many registries, would stop all the others. |
| repositories that have had a 429 share one backoff, and one of them probes (**chosen**) | The load is that of one image, and the others are never held up. |

A probe counts as a success once it has met no 429 for 2 s. To wait for a successful *pull* would never end, since the probe may only need a `HEAD`, which Docker Hub does not count.
A 503 with no `Retry-After`, or a registry that is down, is still asked about once a second for each image that is wanted.

## The table

`TestTroubleMakesNoMoreWork` puts each kind of callee behind one narrow link with a long queue, stalls it for 15 s, and counts packets from each kind of caller. Counts of calls would miss the dials.
The cell has 24 workers and takes 40 creates a second. These are packets a second.

| caller to callee | in health | late in the stall: 77872e88 | now | serving after: 77872e88 | now |
|---|---|---|---|---|---|
| worker to ledger | 130 | 973 | 114 | 7.6 s | 1.8 s |
| witness to ledger | 20 | 279 | 45 | | |
| scheduler, collector, ledger to ledger | 129, 83, 2,700 | 68, 94, 260 | 18, 9, 58 | | |
| scheduler to worker | 70 | 144 | 49 | 1.3 s | 1.3 s |
| worker to witness | 70 | 726 | 204 | over 13 s | 8.7 s |
| scheduler, witness to witness | 10, 170 | 71, 30 | 29, 2 | | |
| worker to collector | 95 | 551 | 127 | over 13 s | 4.1 s |
| trainer to scheduler | 121 | 11 | 12 | over 13 s | 5.8 s |
| collector to store | 470 | 23 | 25 | 0.9 s | 1.1 s |

So the storm of dials was not the ledger's alone: collectors and witnesses stayed down too. The trainer had the new Go client in both runs, so that row's old failure is the old scheduler's. We did not trace it.

**A wrong guess.** The test's first bound was twice the rate in health, or 10 packets a second for each caller. A scheduler sends a witness almost nothing in health, and dials three of them on two connections each.
So the floor is now for each pair of nodes, and the hurried first seconds are judged apart from the rest. 77872e88 fails four of the six rows.

The ledger's replicas make most of the packets on its link in so small a cell, which leaves that row much room. The run with 400 workers is the harder test of its recovery.

## The other loops

The calls to a ledger, a scheduler's watches, voids and tails, the spool's shipments, fetches of layers, and the Go client's retries and probes each had a fixed pause or a backoff of their own. They now share the policy.
These were left as they are:

- A witness's catch-up tries every 200 ms. A cell has only three, and all of its creates may be waiting. We gave it a backoff, and a test of how soon it notices a returning disk failed.
- The protocols that do no I/O (`claim/round`, `scheduler/dispatch`) take their pauses from a request's age, and their retries from [a throttle](hedge-storms.md). Builds pause by age too.
- A replica's sends to its peers, and a collector's stamps and probes, are one loop in each process.

## Three leads

- **All three ledger nodes killed for 1 s** had lost the cell's sandboxes when they shared a core. With a core each, TLS and a million statuses, they were ready in 4.4 and 6.9 s, and nothing was lost.
  That is on one machine, and leaves little of a lease. Their start is still linear in what they hold.
- **A cut of 4.5 s, with 1,000 workers on two cores,** still fills those cores for a second, with about 6,000 dials. In the worst second 95% of creates started on time, against 23% at 77872e88.
- **A worker that died of SIGHUP** after a freeze was not seen again. No code of a worker sends that signal. Linux sends it to an orphaned process group that has a stopped member, and that rig's nodes share one group, while `up` and `fleet` give each node a session. That is only a guess.
