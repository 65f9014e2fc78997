# Placement and overload

Every node is a real process, every create has a key, and every run went through the checker. Sandboxes
are simulated unless a row says real. Each row is one run. **Quiet** is a 32-core AMD EPYC VM with
nothing else on it. **Busy** is a 32-core Xeon VM shared with other work, whose latencies say little.
[The journal](../../journal/placement.md) has the reasons.

## The herd: 300 schedulers, 500 workers, bursts at 90% full

    swarmbox bench workloads/herd.json --runtime simulated --view-delay 1s

| commit, machine | run | attempts (aim 1.15) | refused | worst second | accept p99 ms | verdict |
|---|---|---|---|---|---|---|
| 314712a, quiet | before this work | 1.246 | 177 of 189,000 | 0.931 | 496 | failed, and broke `P5.room` |
| 6a7bc7b, quiet | six tries | 1.052 | 1 | 1.000 | 238 | failed: that one refusal took 169 ms, and the limit is 100 |
| dd703df, quiet | eight tries | 1.077 | 0 | 1.000 | 262 | failed: the limit is 250 |
| dd703df, quiet | the same again | 1.055 | 0 | 1.000 | 249.7 | passed |
| fe234ef, busy | `--scale 0.3` | 1.049 | 0 | 1.000 | 152 | passed |
| b4d0a60, busy | **real** sandboxes, no delay, `--scale 0.1` | 1.003 | 0 | 1.000 | 27 | passed |
| 6a7bc7b, quiet | **real** sandboxes, no delay | 1.886 | 138,384 | 0 | 892 | **failed**, and broke `P5.not-queued`, `P5.room` and `P7.lag` at least |

For that one refusal, 158c438 allows eight tries. The p99 to accepted is now right on its limit.

At full size with real sandboxes, one kernel could not keep up: starts stopped for seconds at a time from the second
burst on, and no more than 10,530 of the 31,000 were ever live. The cause was not traced.

## Overload: 40 workers that can end 560 sandboxes a second

    swarmbox bench workloads/overload.json [--scale-rate 10]

| commit, machine | sandboxes | offered/s | refuse p99 ms (aim 20) | started in every third second, once full | peak MiB: schedulers, workers |
|---|---|---|---|---|---|
| 6a7bc7b, quiet | real | 1,120 | 10.6 | 475-589 | 137, 534 |
| 6a7bc7b, quiet | real | 11,200 | 14.4 | 508-578 | 122, 570 |
| 8c1fd94, busy | simulated | 11,200 | 61.4 | | 124, 554 |

The first passes. At ten times the load no promise is broken, but two limits of the file are: 48% cannot
be accepted, and accept p99 is 260 ms. In the sampled seconds after the first it was 12-26 ms.

## Hard cases (busy)

    swarmbox bench workloads/NAME.json --runtime simulated

| workload | commit | attempts | accept p99 ms | outcome |
|---|---|---|---|---|
| `nearly-full`, `--scale 0.3` | 8c1fd94 | 1.118 | 28 | passed; at most 10,458 of 10,500 slots in use |
| `join`: 500 empty workers join 100 full ones | fe234ef | 1.125 | 15 | passed; no refusal from the second second on. Refuse p99 over the run was 245 ms |
| `alone`: one scheduler, 1,200 workers | fe234ef | 1.000 | 29 | passed; all 24,000 slots filled, with no refusal |
| `mixed`, `--scale 0.5` | 6126ae0 | 1.033 | 23 | passed; 238 of the 241 largest accepted, and 98.8% or more of each shape |
| the same, keeping no room (`nokeep`) | 6126ae0 | 1.063 | 17 | failed: 200 of 241 |
| `mixed`, `--scale 0.15` | just before 6126ae0 | 1.011 | 320 | failed on latency; all accepted |

## The rivals (busy, 6126ae0)

    swarmbox bench workloads/uneven.json --runtime simulated --view-delay 1s --scale 0.5 \
        --node-flag scheduler:--placement=POLICY

`+single` sends one sandbox to an offer, and `+whole` as many as the view has room for. CPU is that of
schedulers and workers, idle time included, for each accepted create.

| policy | attempts | accepted | worst second | accept p99 ms | CPU ms | promises broken |
|---|---|---|---|---|---|---|
| `emptiest+whole` | 4.02 | 59.6% | 0.30 | 51 | 3.5 | `P5.room`, `P12.no-herding` |
| `emptiest` | 2.88 | 89.4% | 0.69 | 415 | 3.9 | the same |
| `emptiest+single` | 2.55 | 89.2% | 0.71 | 276 | 4.2 | the same |
| `best-of-8` | 1.86 | 98.7% | 0.95 | 215 | 3.1 | `P5.room` |
| `best-of-8+single` | 1.76 | 98.6% | 0.93 | 599 | 3.4 | |
| `best-of-2` | 1.29 | 99.97% | 0.99 | 399 | 2.8 | |
| `best-of-2+single` | 1.09 | 100% | 1.00 | 128 | 3.2 | |
| `random` | 1.35 | 99.89% | 0.98 | 527 | 3.0 | |
| `random+single` | 1.50 | 98.5% | 0.08 | 3,666 | 4.1 | `P3.retry-finds`, `P5.answered`: 503s while creates and results alike stalled for 3 s, cause unknown |
| `weighted+whole` | 1.62 | 97.5% | 0.71 | 135 | 2.4 | `P5.room` |
| `weighted+single` | 1.11 | 100% | 1.00 | 391 | 3.3 | |
| **`weighted`** | 1.21 | 99.99% | 1.00 | 95 | 2.9 | |
| `weighted` at fe234ef, with larger offers | 1.27 | 99.97% | 0.99 | 327 | | |

The model behind the journal's other figures has since become a seeded simulation, which prints its own with

    go test -v ./internal/lab/simulation/traffic

## A view of 30,000 workers (busy, 8c1fd94)

    go test ./internal/scheduler -run '^$' -bench View -benchtime 20x

A real scheduler process with no creates, fed by 30 fake ledgers, and measured from outside. Memory is the
whole process's, with its 240 pooled connections.

| each cell's digest comes | core (aim 5%) | peak private memory (aim 50 MB) |
|---|---|---|
| every second, as with 300 schedulers | 0.85% | 42 MB |
| every 200 ms, the fastest for cells of 1,000 | 3.3% | 52 MB |
| every 100 ms, as it could at 6126ae0 | 7.6% | 62 MB |
