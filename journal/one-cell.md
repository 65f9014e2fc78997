# One cell's share of the main job, on real machines

**Problem.** At 77872e88 a twenty-fifth of `kestrel-singles.json` ran twice in `one-cell.json`, with no fault. It lost 24,667 and 7,974 sandboxes or results, and refused 36% and 15% of its creates.
The same share of one worker machine passed on a 32-core machine, which has more memory and steady cores.

**The question.** Do 400 workers and 27,000 sandboxes now fit a real machine of 8 cores and 32 GiB, through the launch and the cancellation, with its tunnelled network and its stolen time?
Seven machines are the fewest that keep ledgers, load and workers apart.

**A second question**, for the layout of the full size. Both first attempts missed the limits on latency while machines had a fifth or more stolen.
Does the same cell pass on twelve machines of 4 cores, where one that is starved has a twelfth of the creates and more slack? Only real machines have such theft.

## Every attempt

Each had new machines, which were not picked. Stolen time is over the whole run, for the workers' machines and then for the worst of the others.

| | build | what it had gained | stolen, % | lost | refused | p99 to accepted; to running, ms | worst second | verdict |
|---|---|---|---|---|---|---|---|---|
| [1](runs/one-cell/attempt-1.json) | `3b1c64c5` | Sleepers are parked, lean sandboxes have no superblock, no room before the slots, and slower dials | 15, 3, 27; 13 | 0 | 2,276 | 543; 1,512 | 53% | **Failed.** 402 starts took over 3 s. The cancellation had 5,900 runnable tasks, and 1,420 renewals were late |
| [2](runs/one-cell/attempt-2.json) | `7a65a696` | [Shares of the host's CPU](host-cpu-shares.md), turns to kill, and odds by a host's wait | 23, 6, 20; 36 | 0 | 609 | 268; 710 | 78% | **Failed** on latency. One renewal was late. The load's own machine had 60% stolen for 45 s |
| [3](../docs/benchmarks/one-cell.json) | `6ff75468` | Fewer creates while offers queue, [witnesses that stay](witness-seats.md), and a cheaper create | 12, 5, 9; 12 | 0 | 0 | 86; 276 | 98% | **Passed** |
| [4](runs/one-cell/attempt-4.json) | `cff65aaf` | [Three more savings](sleepers.md) | 12, 5, 49; 30 | 0 | 20,734 | 784; 1,920 | 38% | **Failed.** One workers' machine had half of its CPU for the whole run. It refused what it could not start, and the other two were full. 75 starts took over 3 s |
| [wide](runs/one-cell/wide.json) | `6ff75468` | Twelve machines of workers, and three of load | 1 to 16; 17 | 0 | 0 | 73; 87 | 100% | **Passed** |

**The third had quieter machines as well as a newer build, and we cannot separate the two.** In the second, the median to accepted fell from about 60 ms to 35 when the load's machine got its CPU back, which no placement can help.
The fourth shows that the shipped layout passes only while its machines keep most of their CPU. The losses are gone in all five. Memory is no longer near its limit: each workers' machine had 15 GB available, where it had fallen to 0.6.

**The wide layout bears theft better.** Its machines lost up to 54% for 10 s, yet its slowest start took 361 ms, against 1,558. It has twice the workers' cores, and uses a little more CPU: 12.7 cores against 10.7.
Three machines are all 95% full at the peak, so the last creates must go to the slowest. The full size should have the wide layout's slack, and load machines that are mostly idle.

## One machine's share, in turns

400 workers on 8 cores of a quiet 32-core machine, with the launch whole and the hold cut to 20 s. Neither build refused or lost any.

| | 126b900 | `e5ad70e2` |
|---|---|---|
| cores in the launch | 3.58, 3.64, 3.82 | 3.17, 3.14, 3.05 |
| cores before the load | 0.98, 1.03, 1.16 | 0.37, 0.47, 0.45 |
| seconds to drain the cancellation | 15, 17, 17 | 8, 8, 8 |
| memory of all roles, GiB | 30.4, 24.6, 24.8 | 23.4, 32.6, 27.1 |

That is 0.86 times 126b900's CPU, where 77872e88 took 1.9 times, and the aim is 0.6. About 0.1 core of the gain is the instrument's: the bench listed every process of the machine each second, and now does so less often.
The figures for memory say little, since the older build leaves its superblocks' tables and dying cgroups to the next run.

A later build took turns with 77872e88, on another such machine. Again none was refused or lost.

| | 77872e88 | `cff65aaf` |
|---|---|---|
| cores in the launch | 6.76, 5.68, 6.51 | 2.64, 2.94, 3.17 |
| p99 to running, ms | 69, 25, 102 | 15, 29, 16 |
| memory of all roles, GiB | 33.5, 25.8, 25.7 | 26.7, 26.7, 24.9 |

Its median is 0.45 times 77872e88's. The ranges of the two new builds overlap, so the last savings are not shown by this.

At the release the two took turns once more, on a new machine.

| | 77872e88 | `fa071a58` |
|---|---|---|
| cores in the launch | 6.73, 6.59, 6.43 | 2.04, 2.07, 2.45 |
| p99 to accepted; to running, ms | 27, 25, 22; 64, 65, 50 | 12, 13, 1,078; 13, 13, 1,809 |
| memory of all roles, GiB | 33.6, 25.4, 25.4 | 27.0, 26.7, 25.9 |
| core-seconds withheld by the host | 1.3, 1.2, 1.0 | 0.6, 0.8, **770** |

That is 0.31 times the CPU. **The last turn failed**: it refused 10,504 creates, or about a fifth, lost none, and broke `P5.answered`, `P5.not-queued`, `P5.room` and `P12.no-stall`. No turn of the old build met such theft, so they cannot be compared under it.

## The 288 exits that were never read

The two failed runs' checker flagged 73 and 215 recorded exits that had not been read. Their histories are gone, so this is from the reports' examples and counts, and from the code.

- In the first run no `result_lost` was left standing, so all 73 read `lost`. With no fault in its log, the checker takes a program that finished for a recorded exit. But the one example that was overdue finished at 124.7 s,
  and read `lost` at 129.7 s, so its worker was starved and about to be fenced. Nothing shows that it had recorded the exit.
- In the second, 105 read `result_lost`, which does mean recorded. The example came at 216 s, and the readers stopped before it was due. A fenced worker ships those when it has joined again, as all of the first run's did.

So **no recorded result is shown to be gone, and it is not shown that all 105 would have come**. The bench now reads on for 65 s after a `result_lost` that no fault explains, so the next such run will say. No run since has had one.
