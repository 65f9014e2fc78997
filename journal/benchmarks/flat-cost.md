# What a create costs as the fleet and the rate grow

| aim | result |
|---|---|
| Per create, nothing grows with the rate | **Holds to 13,333/s** on 1,000 workers. On 100 large workers it holds to 40,000/s, but for the ledger's bytes, which rise by half |
| Per create, nothing grows with the fleet | **Holds while the load grows with it**, as far as 1,000 workers. At a fixed rate it grows, since an idle worker still publishes once a second. It also grows with the number of cells |
| 40,000/s on 1,000 and on 3,000 workers | **Missed.** The machine is too small, and levels off near 20,000 |
| A ledger's writes a second are bounded | At most 81 by one replica. Its lanes allow 108 |
| A scheduler's connections are bounded | At most 297 open files, and 959 in a collapse. Its pool allows 1,024 workers |
| At most one write to a shared service for 20 sandboxes | One for 30 in the customer's launch. **On the line** in the hold: one for 19.6 |
| An idle worker takes at most 25 MB and 0.2% of a core | 7 MB when new, 15 MB after use, and 0.11% |

Sandboxes are **simulated**, except for the idle worker's. Nodes are real processes on one otherwise
idle 32-core AMD EPYC machine, at `b4d0a60`, with their files in memory. Each row is one run of
`workloads/cost.json`, measured for 8 s, and passed the checker unless it says otherwise. Workers
have 70 slots, lives last 1 s, results are 2 KB, and there are 8 schedulers.

CPU, messages, bytes and fsyncs are per create. *Control* is schedulers, ledgers and collectors. CPU is measured from outside. Messages (gRPC, as
sent), bytes and writes are the nodes' own counts. *Shared writes* are ledger entries and store
objects. Workers' fsyncs go to their own disks. Schedulers' and workers' bytes are mostly results.
Reading its counters costs a worker about 2 ms, which overstates worker CPU by up to a quarter in the
rows with the fewest creates per worker.

## Fleet and rate together

| workers | offered/s | cells | started/s | p99 to accepted, ms | control CPU, µs | worker CPU, µs | control messages | worker messages | ledger bytes | creates per shared write | worker fsyncs | busiest replica's writes/s | a scheduler's open files |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 100 | 1,333 | 1 | 1,188 | 15 | 762 | 963 | 0.97 | 0.76 | 665 | 33 | 0.57 | 12 | 83 |
| 300 | 4,000 | 1 | 4,063 | 22 | 454 | 952 | 0.54 | 0.77 | 592 | 92 | 0.59 | 14 | 112 |
| 1,000 | 13,333 | 2 | 14,098 | 34 | 324 | 900 | 0.36 | 0.55 | 548 | 134 | 0.55 | 21 | 218 |
| 3,000 | 40,000 | 5 | 15,206 **collapsed** | 26,819 | 480 | 1,371 | 0.87 | 2.63 | 1,492 | 49 | 0.93 | 32 | 845 |

![Cost per create, with 13 creates a second for each worker](flat-cost/both.svg)

## The fleet alone

| workers | offered/s | cells | started/s | p99 to accepted, ms | control CPU, µs | worker CPU, µs | control messages | worker messages | ledger bytes | creates per shared write | worker fsyncs | busiest replica's writes/s | a scheduler's open files |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 100 | 4,000 | 1 | 4,063 | 24 | 371 | 971 | 0.69 | 2.57 | 522 | 93 | 1.20 | 14 | 112 |
| 300 | 4,000 | 1 | 4,063 | 22 | 454 | 952 | 0.54 | 0.77 | 592 | 92 | 0.59 | 14 | 112 |
| 1,000 | 4,000 | 1 | 4,063 | 14 | 349 | 896 | 0.52 | 0.58 | 574 | 92 | 0.56 | 16 | 99 |
| 3,000 | 4,000 | 3 | 4,075 | 19 | 878 | 1,833 | 1.41 | 1.17 | 826 | 37 | 0.68 | 14 | 114 |

![Cost per create at 4,000 a second](flat-cost/workers.svg)

The last row has three ledgers and 3,000 leases for the same load. Its cost is about that of any row
with one create a second for each worker. The first row's fleet is 57% full, and its workers send
more messages.

## The rate alone

| workers | offered/s | cells | started/s | p99 to accepted, ms | control CPU, µs | worker CPU, µs | control messages | worker messages | ledger bytes | creates per shared write | worker fsyncs | busiest replica's writes/s | a scheduler's open files |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1,000 | 1,000 | 1 | 850 | 14 | 1,139 | 2,352 | 1.91 | 1.52 | 1,145 | 24 | 0.61 | 14 | 81 |
| 1,000 | 4,000 | 1 | 4,063 | 14 | 349 | 896 | 0.52 | 0.58 | 574 | 92 | 0.56 | 16 | 99 |
| 1,000 | 13,333 | 2 | 14,098 | 34 | 324 | 900 | 0.36 | 0.55 | 548 | 134 | 0.55 | 21 | 218 |
| 1,000 | 40,000 | 5 | 7,354 **collapsed** | 36,509 | 1,291 | 2,899 | 5.87 | 14.70 | 1,881 | 19 | 1.18 | 39 | 959 |

![Cost per create on 1,000 workers](flat-cost/rate.svg)

The same on 100 workers of 2,000 slots in one cell, at `275cd05` and on a disk (the `witnesses` rows of
[journal/keys.md](../../journal/keys.md)):

| workers | offered/s | cells | started/s | p99 to accepted, ms | control CPU, µs | worker CPU, µs | control messages | worker messages | ledger bytes | creates per shared write | worker fsyncs | busiest replica's writes/s | a scheduler's open files |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 100 | 2,000 | 1 | 1,950 | 15 | 531 | 812 | 0.66 | 0.54 | 580 | 49 | 0.43 | 13 | 98 |
| 100 | 10,000 | 1 | 10,250 | 13 | 166 | 381 | 0.19 | 0.27 | 700 | 157 | 0.16 | 26 | 115 |
| 100 | 40,000 | 1 | 39,662 | 39 | 122 | 319 | 0.12 | 0.21 | 871 | 227 | 0.06 | 81 | 117 |

The ledger's bytes rise as much with no keys at all. We suspect its checkpoints, and have not shown it.

## The two collapses

At 1.2 ms of CPU for each create, 40,000 a second need 49 cores, and the machine has 32. So those
runs could not have kept up. But they should have levelled off and refused, and they did not: 7,354
and 15,206 started a second, answers took 10 to 18 s at the median, and the checker found about 5,400
losses in each that no fault explains (`P9.explained`). It also reported `P3.retry-finds`,
`P3.mismatch`, `P5.not-queued`, `P5.answered`, `P5.room`, `P7.answered` and `P12.no-stall` in both, and
`P7.lag` and `P8.no-needless-kill` in one. `P3.one-id` (one sandbox for a key) was not among them.
Here the ledgers share their starved cores with every worker.

Since then each node has a session of its own, and ledgers have a larger share of the CPU. The run on 1,000 workers was
repeated, old and new in turn:

| commit | started/s | lost with no fault |
|---|---|---|
| `b4d0a60` | 7,569; 12,812; cut off at 60 s | 5,475; 0; 6,950 |
| `15b906a` | 22,296; 19,074; 18,960 | 0; 0; 0 |

So it now levels off and loses nothing. But it sheds with 503 rather than 429, retries wait up to 30 s, and results fall
behind, so `P3.retry-finds`, `P3.mismatch`, `P5.answered` and `P12.no-stall` still break while the machine is overloaded.

## One of the customer's cells

A thirtieth of the customer's launch and hold: 1,000 workers and 20 KB results. Workers have 5 slots,
which leaves each about as much room as in a fleet that is 95% full.

| workers | offered/s | cells | started/s | p99 to accepted, ms | control CPU, µs | worker CPU, µs | control messages | worker messages | ledger bytes | creates per shared write | worker fsyncs | busiest replica's writes/s | a scheduler's open files |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1,000 | 1,333 | 1 | 1,188 | 20 | 1,175 | 2,792 | 2.11 | 3.81 | 909 | 30.2 | 2.01 | 12 | 228 |
| 1,000 | 833 | 1 | 725 | 16 | 1,568 | 3,550 | 2.89 | 4.14 | 1,266 | 19.6 | 1.97 | 14 | 154 |

A cell makes 37 to 39 shared writes a second here, nearly whatever its load. So the aim needs **750
creates a second for each cell**. The hold has 833 in cells of 1,000 workers, which would be one write
for 22; this run's random arrivals came to 725. Larger cells widen the margin; see
[journal/state-streams.md](../../journal/state-streams.md).

## An idle worker

32 workers with 70 slots and **real** sandboxes, each with its child processes (up to five), over 15 s.

| | private MB, mean / most | % of a core, mean / most |
|---|---|---|
| new | 7.3 / 7.9 | 0.113 / 0.145 |
| a few seconds after it was full | 14.8 / 17.5 | 0.108 / 0.129 |

The kernel's memory for its spare slots is not in this. The customer's cell ran beside it.

## To repeat it

    make && export TMPDIR=/dev/shm
    (scripts/cost; for w in 100 300 1000 3000; do scripts/cost $w $((w * 40 / 3)); done) > both.txt
    (scripts/cost; for w in 100 300 1000 3000; do scripts/cost $w 4000; done) > workers.txt
    (scripts/cost; for r in 1000 4000 13333 40000; do scripts/cost 1000 $r; done) > rate.txt
    (scripts/cost; for c in 1 2 4 16; do scripts/cost 1000 13333 . --cells $c; done) > cells.txt
    for r in 1333 833; do scripts/cost 1000 $r '.result_bytes.uniform = [10000, 30000] | .fleet.workers[0].slots = 5'; done
    scripts/idle-cost
    scripts/plot-cost workers both.txt > both.svg

Our rows are in [flat-cost/](flat-cost), by role. Columns that end in `_us`, `_messages` or `_bytes`
are per create, and `broken` lists the checker's findings, which we shortened to `collapsed`.
