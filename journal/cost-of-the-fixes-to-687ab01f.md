# What the fixes to 687ab01f cost

**Method.** Sixteen steady fault scenarios ran in three rounds, of up to seven side by side, on a machine of 32 cores with steady CPU. The two commits ran in turn,
once to warm up and then three times each.

    go test ./test/faults -v -run 'TestScenarios/steady/(collector-lost|scheduler-lost|ledger-leader-cut|ledger-leader-stopped|ledger-short-cuts|worker-silent|worker-short-cuts|worker-restarted|witnesses-one|witnesses-two|fleet-full|worker-short-of-memory|ledger-leader-disk-crawls|ledger-five-lose-two|snapshots-nodes-fail|images-nodes-fail)$'

| | 687ab01f | 3565a66a |
|---|---|---|
| scenarios that passed | 16, 16, 16 | 16, 16, 16 |
| the machine's CPU time, s | 1,015, 1,023, 1,067 | 1,016, 1,044, 1,062 |
| collector-lost: p99 to accepted, ms | 7.2, 7.8, 9.8 | 6.6, 9.0, 7.7 |
| collector-lost: p99 to running, ms | 12.9, 11.9, 15.4 | 12.4, 15.6, 13.5 |

No cost shows at this load. Peak rates, commands and the adapters were not timed. Each file in [bugs](bugs/README.md) has its own fix's cost.

## A whole round, and stolen CPU

**Method.** On the same kind of machine, 687ab01f and d200239f ran in turn, three times each. Each ran the second round of 16 steady scenarios,
then that round while a program took a third of each core, and then *slow-not-busy*.

| | 687ab01f | d200239f |
|---|---|---|
| passed, with a third of the CPU taken | 13, 10, 15 | 16, 16, 16 |
| the machine's CPU time then, s | 1,614, 1,650, 1,619 | 1,688, 1,676, 1,672 |
| passed, in the first round | 0, 16, 16 | **11, 1, 0** |
| the machine's CPU time then, s | 956, 828, 830 | 1,083, 960, 990 |

The first rounds are not like for like. Each of d200239f's followed 687ab01f's *slow-not-busy*, which leaves about 10,000 cgroups. Two of 687ab01f's followed a
lighter form of it. [Those cgroups](bugs/new-workers-remove-stale-cgroups-together.md) are the likely cause, but that was not shown. Nor was 687ab01f's failure on the fresh machine traced.

## The whole round

**Method.** The first method again, with 687ab01f and db08b784. To save time, each commit warmed up with one short scenario, and not with all sixteen.

| | 687ab01f | db08b784 |
|---|---|---|
| scenarios that passed | 16, 16, 16 | 16, 16, 16 |
| wall time, s | 205, 204, 203 | 207, 201, 204 |
| the machine's CPU time, s | 1,077, 1,000, 1,053 | 1,029, 1,117, 1,102 |
| its CPUs' wait for the host's, s | 23, 4, 3 | 5, 51, 19 |
| collector-lost: p99 to accepted, ms | 12.5, 8.4, 6.6 | 6.2, 8.7, 9.3 |
| collector-lost: p99 to running, ms | 25.8, 14.4, 12.0 | 11.0, 14.7, 14.8 |
| collector-lost: p99 to a result, ms | 3,158, 4,608, 4,941 | 4,844, 4,701, 4,796 |
| ledger-leader-disk-crawls: p99 to running, ms | 11.7, 11.4, 12.4 | 12.9, 14.2, 14.9 |
| worker-short-of-memory: p99 to running, ms | 11.3, 12.5, 12.4 | 17.2, 11.8, 16.4 |
| worker-short-of-memory: p99 to a result, ms | 30, 32, 33 | 31, 33, 37 |
| snapshots-nodes-fail: p99 to running, ms | 1,410, 1,755, 6,726 | **never**, 1,355, 1,670 |

The median CPU time is 4.7% higher, which is above 687ab01f's range. The ranges overlap, and the two dearest runs also waited longer for the host than most, so three runs do not show how much of that is the fixes'.
The p99 to running is higher by 2.5 ms in *ledger-leader-disk-crawls*, with no overlap, and by 4 ms in *worker-short-of-memory*. Those are the worst of the sixteen, among those whose p99 no fault sets.

"Never" is the checker's figure for an accepted sandbox that did not start. That scenario has about 160 creates, and kills every worker. The run passed, and its record was not kept.
Peak rates, commands and the adapters were again not timed.
