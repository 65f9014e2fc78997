# An hour of one cell

[`workloads/hour.json`](../../workloads/hour.json) is one cell's share of the customer's rate: 1,700 creates a second with 20 KB results,
in 300 runs, with a fault every four minutes. Keys are kept for the default 15 minutes. Results are kept for only 60 s, so that the store fits.

It ran once, at `06a9746`, with **simulated** sandboxes on one 8-core AMD EPYC machine, and [passed](hour/report.json): all 6,137,840 creates
were accepted, with a p99 of 30 ms, and the checker found nothing. A stricter checker, at `f5cb8b7`, found nothing in the same history.
The faults cost 4,914 sandboxes. The worst minute's p99 to accepted was 169 ms, when every collector had been down for 20 s.

The largest process or directory of each role, in MiB, at its most in each ten minutes:

| | 0-10 | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 |
|---|---|---|---|---|---|---|
| ledger, memory | 361 | 710 | 807 | 706 | 730 | 786 |
| ledger, disk | 274 | 457 | 515 | 498 | 466 | 526 |
| witness, memory | 283 | 628 | 656 | 766 | 712 | 712 |
| witness, disk | 68 | 138 | 208 | 261 | 217 | 310 |
| collector, memory | 316 | 649 | 361 | 321 | 327 | 320 |
| scheduler, memory | 73 | 72 | 77 | 76 | 77 | 78 |
| store | 2,921 | 3,327 | 2,957 | 2,973 | 3,021 | 2,929 |

All level off within 20 minutes but a witness's disk. That is rewritten when half of it is expired keys, so it swings between about 140 and 310 MiB,
and the hour shows only two such rewrites. With results kept for a day a ledger also holds their index:
[a day in virtual time](../../journal/feed-index.md#figures) has that.

![Memory](hour/hour-memory.svg)
![Disk](hour/hour-disk.svg)
![Each role's total](hour/hour-total.svg)
![The p99 by minute](hour/hour-p99.svg)

    swarmbox bench workloads/hour.json --runtime simulated --report hour.json --plots hour
