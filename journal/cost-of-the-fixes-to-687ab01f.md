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
