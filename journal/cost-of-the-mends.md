# What the mends of 0.4.0 cost

Each `bug-*.md` has its own mend's cost. This is all of them together: `8b3fe9f` against `919cbdb`, in turn, three times each, on one idle virtual machine of 32 cores (AMD EPYC).
Each commit ran under its own bench and checker. Every run is here. "Cores" is the whole machine's, in the peak phase.

    swarmbox bench workloads/one-host.json
    swarmbox bench workloads/singles.json --runtime simulated

| turn | commit | batches, real: started/s | verdict | cores | singles, simulated: started/s | verdict | cores | seconds withheld by the hypervisor |
|---|---|---|---|---|---|---|---|---|
| 1 | old | 3,460 | **failed** | 19.0 | 20,005 | passed | 13.3 | 233 |
| 1 | new | 2,824 | **failed** | 17.0 | 20,010 | passed | 13.8 | 160 |
| 2 | old | 3,897 | passed | 17.4 | 20,010 | passed | 14.0 | 21 |
| 2 | new | 3,897 | passed | 18.2 | 20,010 | passed | 14.5 | 15 |
| 3 | old | 3,897 | passed | 17.9 | 20,009 | passed | 13.8 | 11 |
| 3 | new | 3,880 | **failed** | 18.3 | 20,008 | passed | 12.8 | 33 |

- No run lost a sandbox or a result.
- In turns 2 and 3, real sandboxes took 2 to 4% more CPU. For simulated singles the difference is within the spread.
- In turn 1 the machine was starved, and both missed their limits on latency. The new commit also broke one more rule, whose name was not kept.
- In turn 3 the new commit accepted 99.57% of creates, where the limit is 99.9%. The cause was not looked for.

## Again, with the last mends

Because of turn 3, the batches were run again: `8b3fe9f` against `8666735`, in turn, three times each. So was a workload with stalls.

    swarmbox bench workloads/one-host.json
    swarmbox bench workloads/stall.json --runtime simulated

| turn | commit | batches: verdict | accept p99, ms | running p99, ms | stalls: verdict | accept p99, ms |
|---|---|---|---|---|---|---|
| 1 | old | passed | 38.1 | 81.9 | **failed** (`P5.answered`, once) | 1,191 |
| 1 | new | passed | 35.5 | 90.5 | passed | 1,111 |
| 2 | old | passed | 34.8 | 67.8 | passed | 1,046 |
| 2 | new | passed | 34.1 | 81.9 | passed | 1,167 |
| 3 | old | passed | 32.2 | 76.4 | passed | 1,067 |
| 3 | new | passed | 38.9 | 98.0 | passed | 1,067 |

- Every run of the batches started 3,896 or 3,897 a second.
- A sandbox is running 9 to 22 ms later at the 99th percentile, in each turn.
- The machine's CPU time, over both workloads, rose by 3.9% in the median, which is within the spread.
- The 99.57% of the first series did not come back, and is not explained.

## With the second set of mends

`8b3fe9f` against `39bd83d`, with the first two commands, in turn, three times each. That commit is from before the attacks on those mends.

| turn | commit | batches, real: started/s | verdict | running p99, ms | cores | singles, simulated: accept p99, ms | verdict | cores | seconds withheld by the hypervisor |
|---|---|---|---|---|---|---|---|---|---|
| 1 | old | 3,893 | passed | 195 | 17.5 | 26.9 | passed | 11.7 | 50 |
| 1 | new | 3,437 | **failed** | 1,542 | 18.4 | 37.3 | passed | 13.5 | 142 |
| 2 | old | 3,896 | passed | 84 | 16.4 | 23.9 | passed | 12.4 | 10 |
| 2 | new | 3,897 | passed | 213 | 17.3 | 26.6 | passed | 13.5 | 39 |
| 3 | old | 3,896 | passed | 75 | 16.4 | 23.2 | passed | 11.8 | 5 |
| 3 | new | 3,896 | passed | 89 | 17.4 | 22.7 | passed | 13.5 | 5 |

- No run lost a sandbox. Every run of the singles started 20,000 a second.
- Real sandboxes take 5 to 6% more of the machine's CPU, and their workers 12 to 16% more. Simulated singles take 8 to 15% more.
- In turn 1 the new commit accepted 89% of the batches' creates, and missed its limits on latency. The machine was starved then, more than in any run of the old commit, but that is not shown to be the cause.

## With the third set of mends

`8b3fe9f` against `e281fda`, with the first two commands, in turn, three times each. That commit has the limit on listings and locks, and the queue of exits.

| turn | commit | batches, real: started/s | verdict | running p99, ms | cores | workers' cores | singles, simulated: accept p99, ms | verdict | cores | seconds withheld by the hypervisor |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | old | 3,800 | **failed** | 929 | 17.6 | 4.8 | 29.7 | passed | 10.8 | 72 |
| 1 | new | 3,789 | **failed** | 1,046 | 17.2 | 5.1 | 24.8 | passed | 13.2 | 28 |
| 2 | old | 3,896 | passed | 112 | 16.1 | 4.3 | 21.8 | passed | 13.1 | 27 |
| 2 | new | 3,897 | passed | 100 | 17.3 | 5.1 | 22.5 | passed | 13.3 | 5 |
| 3 | old | 3,896 | passed | 78 | 16.5 | 4.4 | 22.2 | passed | 12.8 | 4 |
| 3 | new | 3,897 | passed | 106 | 17.8 | 5.3 | 24.1 | passed | 13.0 | 4 |

- No run lost a sandbox. Every run of the singles started 20,000 a second.
- In turns 2 and 3, real sandboxes take 7 to 8% more of the machine's CPU, and their workers 17 to 20% more. Simulated singles take 1% more.
- In turn 1 both commits missed their limits on latency. So did the first turn of two earlier series, which was also the first run on a fresh machine. The cause is not known.

## With the last mends

`8b3fe9f` against `4fb07b4`, with all three commands, in turn, three times each.

| turn | commit | batches, real: started/s | verdict | running p99, ms | cores | workers' cores | singles, simulated: accept p99, ms | verdict | cores | stalls: verdict | accept p99, ms | result p99, ms | seconds withheld by the hypervisor |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | old | 3,897 | passed | 82 | 16.7 | 4.4 | 24.6 | passed | 11.3 | passed | 1,100 | 1,122 | 80 |
| 1 | new | 3,205 | **failed** | 1,573 | 19.4 | 5.9 | 51.3 | passed | 15.9 | **failed** | 1,315 | 1,396 | 85 |
| 2 | old | 3,897 | passed | 72 | 16.3 | 4.3 | 20.8 | passed | 12.9 | passed | 1,078 | 1,016 | 32 |
| 2 | new | 3,896 | passed | 91 | 17.6 | 5.1 | 25.6 | passed | 12.2 | passed | 1,191 | 1,721 | 15 |
| 3 | old | 3,897 | passed | 102 | 16.1 | 4.3 | 20.8 | passed | 13.2 | passed | 1,006 | 1,006 | 11 |
| 3 | new | 3,897 | passed | 92 | 17.4 | 5.0 | 19.4 | passed | 13.9 | passed | 1,111 | 1,439 | 6 |

- No run lost a sandbox or a result. Every run of the singles started 20,000 a second.
- In turns 2 and 3, real sandboxes take 8% more of the machine's CPU, and their workers 17 to 19% more. For simulated singles the difference is within the spread.
- With stalls, results come 0.3 to 0.7 s later at the 99th percentile, in each turn.
- In turn 1 the new commit missed its limits on the batches, and took 16% more CPU for them and 41% more for the singles. The machine was starved, but about as much in the old commit's turn, which passed.
- In that turn its stalls broke the rule `runner`, whose message was not kept. Its worst second was 0.010, against 0.84 or more in the others, so it probably did not serve again within 3 s.

Just before, `8b3fe9f` ran against `ab15b5d`, in turn, three times each. Every run of the batches passed, at 3,896 or 3,897 a second.

| commit | batches: cores, by turn | stalls: passed |
|---|---|---|
| old | 17.1, 16.8, 16.1 | 3 of 3 |
| new | 18.2, 17.7, 18.0 | **1 of 3** |

- That is 5 to 12% more CPU.
- The two failures are among those put down to [a bug of the bench](bugs/bench-cancels-its-racers.md). In the first the machine was starved too, with an accept p99 of 2.7 s, and the names of two of its three broken rules were not kept.

Over all the series here, the batches failed in 5 runs of 18 with the mends, and in 2 of 18 without.
