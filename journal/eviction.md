# Sandboxes borrow memory and disk, and give way when those run short

One number was both reservation and limit, so 13 idle agents filled a large machine. With requests below limits, a host can really run out.

## Who decides

| | |
|---|---|
| The kernel's killer | It takes the largest process, which may be within its request. Kept only as a backstop. |
| `memory.high`, raised as a sandbox grows | Cgroup v1 has nothing like it. |
| A limit raised as it grows, with `oom_kill_disable` | Rejected on reading. A page fault waits, but a system call gets ENOMEM, which is a wrong verdict. |
| **The worker polls** | Chosen. It sleeps for as long as all CPUs would take to use the spare room, from 4 to 250 ms, and not at all unless some sandbox has requested less than its limit. |

A sandbox is held back by the least CPU quota, and not by a freezer: that needs no further hierarchy, and the stall meter already extends timeouts.

## Taking turns

The plan was to hold back whoever is furthest above its request. But that one is nearest to finishing and giving its room back. So it gets the turn, as in the banker's algorithm, and is held only at the margin.

Real sandboxes on a worker of 16 GiB, of which twenty held 300 MiB each. Eight more each took 1.5 GiB at once, for 8 s:

| | evicted | all done in | longest stall |
|---|---|---|---|
| one may always grow (one run) | 2 of 8 | 16 s | 7 s |
| **all wait near the margin, while others are at their peaks** (two runs) | 0 and 0 | 26 and 19 s | 17 and 10 s |

It does not help a stampede on a small host. In a cgroup of 4 GiB, sixteen programs that requested 64 MiB each took 800 or 1,100 at once, and 14 or 15 were evicted.
All got their right verdicts when run again, and the two neighbours within their requests lived, although one was the largest.
Beginning the turns twice as early gave 12 to 14, and was dropped. My guess is that a hundredth of a core still takes tens of MiB a second. A longer period would cut that tenfold,
but a killed worker would leave it in a cgroup that is used again.

## Disk

An evicted sandbox's dirty pages went on being written, and took the last 22 MiB of a test's disk in 20 ms. So its filesystem is now shut down and its file truncated.

## The status

An evicted sandbox has no result, so its ledger record keeps the usage in the fields for one, and no stored format changes. The feed gives only IDs,
so the SDK reads the status of a lost job that has requests. Raising the requests after every loss was rejected: a lost zone's jobs would come back sixteen times as large.

## CPU time

`RLIMIT_CPU` counts each process apart, in whole seconds. So the worker polls, and the verdict goes by the final count. Programs with 0.2 s were killed at 0.20 to 0.24 s.

## Not tested

Swap: the machine had none, and adding some would have changed it for others. Workers that share a host each evict their own furthest sandbox, so together they can evict more than was needed.

## When the kernel must choose

Under a paused worker the kernel killed the largest process, which belonged to the one sandbox that had reserved all its memory. Its score is a process's size plus `oom_score_adj`, in thousandths of the memory that ran out.
So a borrower now gets 1,000 less its request, which makes the score its excess, and other sandboxes get 500. The worker writes that 50 ms after a start, so only borrowers that last pay for it.
It does not help where the guilty sandbox is many small processes: the kernel never sums a cgroup. That stays a known issue, and its victim reads `lost`.

`memory.high` on the workers' sandboxes together was weighed for cgroup v2, and not built. It would hold every sandbox that allocates, also those within their requests, in a sleep that the meter does not see. With the worker paused, that turns a loss into a false timeout.
What would do is a `memory.high` for each borrower, never below its request, that the evictor raises as it grows.

Children that end while their parent ignores SIGCHLD are in no `rusage`. An inherited perf counter has them, but also counts stolen time, and a cgroup for each command takes the host's lock.
So a command with a `cpu_time_s` is charged all that its sandbox used, if no other thread there has run. If one has, the rest cannot be laid at its door.
