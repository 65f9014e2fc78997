# An init that stays

**The problem.** One host of 32 cores held 3,000 single creates a second, at 6.1 ms of CPU each, and collapsed when it was offered more. The target is 10,000 at 2.5 ms.
Each start forked an init, copied 10 to 21 mounts, made five more and took them all apart, [under the host's mount lock](cost-of-right-answers.md).

**The decision.** Both designs are kept, and the default destroys everything. Reuse was to be the default only if a non-author found no trace of the last sandbox.
[One found](attack-6-reuse.md) three that stay: the init's age, whether the last sandbox wrote a file, and a little of its peak of memory. [launch-figures.md](launch-figures.md) has what the default costs.
With `--keep-inits`, an init stays for the next sandbox of its run, with its namespaces and mounts. [security.md](../docs/sandbox.md#an-init-that-stays) has the rules. A start that destroys everything is still there, for every other case.
**The target is missed:** the host starts about 6,300 a second at 3.9 ms in overload, and keeps every bound at 5,500.

## The whole job

32 workers of 250 slots, 8 runs of uneven size, lives of 0.1 to 0.9 s, for 10 s on a quiet machine of 32 cores, under `perf`. Every run is an overload, in which the rest was refused and the bounds on latency were missed. None lost a sandbox.

| | offered | started a second | ms of CPU | p99 to running, s | other rules broken |
|---|---|---|---|---|---|
| everything is destroyed | 7,000 | 790, 1,498, 1,850 | 15.7, 10.6, 9.3 | 3.0 to 4.8 | three |
| the init stays, with its seal, and cgroups' files stay open | 7,000 | 2,819, 3,949, 4,751 | 6.6, 4.2, 4.0 | 1.1 to 2.0 | three in the first run |
| and its thread stays in three cgroups, and it skips the gate | 10,000 | 5,854, 6,280, 6,446 | 4.3, 3.9, 3.9 | 1.3 to 1.5 | none |

The first two were run in turns, on a machine whose hypervisor kept its CPUs waiting, most of all in the first turn. **The first row is unfair to its design**: those workers had only 5 s to make their spares, and the others 14 s or more.
The third was run later, on a steadier machine, and has others' changes to the control plane. So the rows show a direction, and not what each change gains alone.
`go test ./internal/worker/runtime/linux -run - -bench Start` times the runtime by itself, for each kind of start.

## The runtime alone

The two designs in turns, on 12 cores of a machine that others were using, so trust the ratios. Each figure is ms of CPU, with the program's, over 3,000 starts that include the first, cold ones. The root has `/sys`, as the default one does.

| | everything is destroyed | helpers stay |
|---|---|---|
| the program writes no file | 4.9, 4.7, 4.3 | **1.7, 1.5, 1.0** |
| the create has a file, so the tmpfs is replaced | 3.1, 3.9, 4.3 | 1.8, 2.4, 5.6 |
| each sandbox has a run of its own | 2.9, 3.5, 4.8 | 3.5, 4.1, 5.0 |
| a command in a live sandbox | 2.2, 2.8, 3.7 | 1.8, 2.2, 2.5 |

The third row lost, since each init stayed for nothing. So a run's first init on a worker no longer stays. It then took 4.6, 4.2 and 3.6 against 4.1, 3.9 and 4.9: **a start that cannot reuse is no cheaper than it was.**

## What each change saves

From profiles before and after, in µs for each start.

| change | before | after |
|---|---|---|
| The init stays: its `clone`, `mount`, `unshare` and exit | 2,500 | about 150, mostly from starts that found no init |
| A parked thread keeps the seal, and forks the programs. The kernel compiles a filter, and runs it for each of 900 call numbers. | 280 | 55, for waking that thread |
| That thread stays in the cgroups for CPU, usage and processes, so a program joins one and not four | 467, of which 324 waiting for the lock | 121 |
| The worker keeps busy cgroups' files open: `openat` | 351 | 61, and about 60 more for reads that `read` used to count |
| A visitor stays for its sandbox's next command, with its threads and seal | a fork, a thread and a seal | not timed alone |

Under cgroup v2 a program is born by `clone3`, which the seal refuses. So there each compiles its own, but has no joins.

## What stops it now

At 6,400 a second 25 cores are busy. Of the 3.9 ms, the Go processes take 1.9 (workers, the control plane and the load), helpers 1.1, the program 0.36, and soft interrupts 0.37, a third of which is the scheduler's walk over CPU cgroups.
10,000 at that cost needs 39 cores. In overload some starts find no init of their run, and 90 µs goes to looking for stalls. No lock shows in the profile any more, except `tasklist_lock` when the hypervisor steals CPUs.

## Traces, and the options for each

| trace | options | chosen |
|---|---|---|
| Files, and the count of inodes | Emptying leaves the count, and the sandbox decides how long it takes. Making a file to read the count moves it. Directories' times miss `O_TMPFILE`. | inotify says whether anything was made. If so, the tmpfs is replaced. |
| `/proc/1` has the CPU, faults and switches of earlier sandboxes, and so has `/proc/TID` of each of its threads | `hidepid` would also hide programs such as `ssh-agent` from `ps`. A new pid namespace needs a new `/proc`, and so the mount lock. | Threads are made once. Fixed files cover them and pid 1. The filter refuses pid 1's CPU clocks. |
| The next IPC identifier | A new namespace has a superblock, and parked threads would keep the old one. | The seal sends the making of an object to the broker, after which no init stays. |
| Orders and kills that come late | A new socket for each sandbox. | The socket gets a new descriptor, and the init skips orders until the next request. |
| Cgroups' totals, and a network namespace's error counters | New ones allow only 770 and 1,400 starts a second. | **Not removed.** Both were reused before, even between runs. |
| The init's own peak of memory, which a program inherits as its `ru_maxrss` | Resetting it needs a writable `/proc`. | **Only bounded**: no init stays after 256 KiB of request and output. |

## Wrong guesses

- That the mount lock was the only lock. With it gone, four joins of cgroups for each start filled the cgroup lock at about 5,000 a second.
- That replacing a tmpfs was cheap. Its four unmounts each waited for every CPU, and on a busy machine that gave half the rate of a new init. They are now moved under one mount first.
- That a visitor starts with no usage. It inherited its init's record of earlier sandboxes, and reported 0.01 s for a command of 1.55 s. A test of usage found that.
- That a new worker could stop making spares after 5 s whatever it is for. A launch then began cold, so that time is `--spare-wait`.
