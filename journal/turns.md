# After an outage, workers ship in turns

## The problem

When a store came back, every worker read its whole backlog and sent it. A full collector refused most of that, and the workers read and sent it again.
At full width that stalled worker machines until they fenced 63,938 sandboxes, and 380,669 results were over 60 s late.

## The choice

A worker whose shipment has failed **asks for a turn** before it reads its spool, until its backlog has gone. A collector gives turns in order, with 32 MiB under way at most,
so each byte is read and sent once. It also **paces** them: faster while a quarter of its cores' time is idle and commits are as quick as usual, and slower otherwise. The slowest pace
starts at the collector's everyday rate and doubles every 10 s, because results have a deadline too. Workers that are not behind need no turn.

Workers also **compress** a result of 2 KiB or more with S2, if that saves a quarter. The index keeps its full size, so a page is bounded by what it expands to.

## Figures

[cell-outage.json](../workloads/cell-outage.json) is one cell's share, 1,042 results of 20 KB a second in 400 runs, through 70 s without a store. Sandboxes are simulated;
the store is SeaweedFS with fsync on, and the checker judged every run. Times count from when the store took writes again, until readers were within 2 s of the exits.

**Half that rate and 150 workers, all on three cores** of a busy machine, on disk, with the builds in turn:

    swarmbox bench workloads/cell-outage.json --runtime simulated --scale-workers 0.12 --scale-rate 0.5 --seaweed .tools/weed

| | commit | caught up after, s | p99 to accepted over the run, ms | verdict |
|---|---|---|---|---|
| Everyone at once | `987c312` | 61, 71, 70, long after the load had ended | 25,265, 15,362, 18,013 | 2,914 to 19,716 results late, and 29 to 36 seconds of creates stalled |
| Turns, fewer of them while commits are slow | `33c3ac5`, replaced in `c5a769f` | 20, 20 | 144, 238 | One missed the limit of 200 ms |
| The same, with results that are three quarters zeros | `9bbae4c` | 7 | 257 | Missed that limit. The store took 9 s of CPU and not 25, and collectors 5 and not 10 |
| **Turns, paced by idle time** | `c5a769f` | 29, 32 | 135, 60 | Passed |
| The same, never slower than 8 MiB/s | not kept | 23 | 160 | Passed |

The load ends 30 s after the store is back, which flatters any longer time. The first row is also slow because following 400 runs [cost more then](following-many-runs.md): its ledgers took 163 s of CPU, and now take 42.
Pacing buys creates their latency with a third of the speed. A second's p99 was mostly 100 to 400 ms while turns went flat out, and is now mostly 30 to 80, until the rising least pace takes over near the end.

**The whole share, with 1,250 workers on eight cores** of a quiet EPYC machine, with its data in memory:

| commit | caught up after, s | verdict |
|---|---|---|
| `9bbae4c`, before the pace by idle time | 10, 19 | Both passed, with every second's creates started |
| `987c312` | 39 | One second started 93%, and the runner reported an error |

That machine had too few threads for the four clusters that we started at once, and the other five runs died of it. So the last row is one run, and may have been harmed too.

**A burst with no outage**, as after a cancellation: 40,000 results (800 MB) held back on 300 spools and let go at once, to SeaweedFS, all on those three cores, with no sandboxes.
It is half a cell's share of 2 million. Microseconds of CPU are for each result. `51a2d0b` is the last commit that has this tool:

    go run ./internal/lab/pathbench -spool-dir /dev/shm -cells 1 -workers 300 -rate 4000 -for 10s -hold 10s -patience 80s -s3

| commit | all read after, s | spools and readers, µs | collectors | ledgers | schedulers | store |
|---|---|---|---|---|---|---|
| `987c312` | 14.6, 14.6 | 298, 296 | 157, 150 | 137, 134 | 149, 143 | 396, 381 |
| `538a8b4` | 11.7, 10.8 | 243, 236 | 115, 112 | 106, 99 | 102, 96 | 362, 318 |

Some of that gain belongs to the leaner calls between nodes.

## Wrong guesses

- **That collectors took 17 s to see the store.** SeaweedFS takes no write for 16 s after it restarts with data: its master warms up for a fixed 15. Collectors saw it within a second.
  A probe that hung could have cost 15 s more, so they now overlap.
- That slow commits would show a crowded machine. They hardly did, and even two segments at a time filled three cores.
- That copies were worth cutting. At 120 MB/s a result costs a collector 80 µs and a scheduler 74 (84 each at `987c312`; once each), of which copying in memory is a fifth. The store takes 250.
  Removing the copy that makes a segment would save about 14 µs of 550, so it stayed. Readers that fetch from collectors directly would save the scheduler's 74, on machines that were not the limit,
  and would need a public port on every collector. That was not built.

## Still weak

- A reader that is further behind than a collector's 128 MiB of memory costs the store one read for each extent, which with many runs is nearly one for each result.
- A collector sees only its own machine. Workers' hosts are spared because few workers ship at once, not because anything measures them.

## Later: the pace went

At full size the backlog took 60 s, and the aim is 30. So we ran one cell's share on what it has in the customer's layout: 4 cores for its three ledger replicas, two collectors and SeaweedFS,
4 for its schedulers and load, and three machines of workers. The workload is `cell-outage.json` with its load lengthened to 150 s, so that it outlasts the catch-up. Simulated sandboxes, one run each.

| | caught up after | results a second meanwhile | a second's p99 to accepted meanwhile | the cell's machine was idle |
|---|---|---|---|---|
| paced by idle time (`f16a42f`) | 35 s | 3,100-4,600 | 24-84 ms | 22% |
| **turns alone** | **21 s** | 4,100-6,200 | 27-67 ms | 10% |

Both passed. The pace was keeping a quarter of the machine idle for ledgers and creates. But creates do not use that machine, and renewals now [come first](renewals-first.md).
It was removed in `e1d7582`. Where every role shares a few cores, creates will be slower during a catch-up, as the first table shows.

## Timed again for 0.4.0

The README listed the 60 s at full size as a known issue. That run had the pace, which is gone, and no run since has shown it. One machine can show one cell's share:

    swarmbox bench workloads/cell-outage.json --runtime simulated --scale-workers 0.12 --seaweed .tools/weed

At `191ff8d2`, with every role on 10 cores and the full rate on 150 workers, 90,876 results (1.8 GB) had waited for 86 s. Readers had caught up 9 s after the store was back, and every promise held. That is one run.
Cells share no collector and no ledger, so a full cluster can be slower only through a store, a network or readers that they share. [The limits](../docs/limits.md#7-results) make that a condition, and it cannot be tested here.
