# A burst of starts waited for seconds, with idle cores

**How it showed.** Breaks 6 and 7 of [the independent check](../independent-check-7.md#after-the-last-mends): after a repair, sandboxes that had been accepted together waited up to 5 s to start.
With eight plans at a time, `824317c` broke `not-queued` in the same four plans as `10a504b`, by less. So it is older than the mends that were suspected.

**Cause.** A burst that takes a worker past its old peak needs new network namespaces, and a kernel makes those one at a time, under `rtnl_mutex`. In samples of `/proc/PID/stack`, nearly all waiting starts were queued there.
The one that held it was adding its loopback device's files to `/sys`, for each of which it needs the lock of all of `/sys`. And 49 threads of the 60 workers were queued for that lock too, since a path such as
`/sys/fs/cgroup/memory/...` shares it for the steps `fs` and `cgroup`. Workers open such files for each start, and all the time to watch their sandboxes. So the lock passed back and forth dozens of times for each namespace, and each time somebody had to wake.

**Mend.** A worker opens `/sys/fs/cgroup` once, and reaches its cgroups' files from there (`sysfs.go`).

48 runtimes, each its own process with 96 slots, shared 22 busy cores, and 24 of them were each given 60 starts in a second. The two versions took turns, four times:

| seconds to start | median | longest |
|---|---|---|
| before | 0.57, 0.62, 0.28, 0.59 | 1.38, 1.42, 0.83, 1.40 |
| after | 0.22, 0.02, 0.09, 0.31 | 0.67, 0.25, 0.55, 0.77 |

What remained was mostly the wait to join a cgroup, under `cgroup_mutex`.

**Test.** `TestABerthIsUsedWithoutGoingThroughSys`. On a busy machine *slow-not-busy* passed twice with the mend, and failed in one run without it between those. Nobody sampled that run, so its cause is not shown.

The eight plans ran once with the mend, while other tests filled the cores and made and removed cgroups throughout. All eight missed deadlines, and four broke `not-queued`, by up to 15 s.
Of the samples of waiting starts, 35,000 were at `cgroup_mutex` and under 100 at `rtnl_mutex`. That run shows what is left, and not whether the plans hold on a quiet machine. [There, none broke `not-queued`](../independent-check-8.md#late-starts).

**Cost.** One descriptor in each process. A sandbox took 1.23 to 1.42 ms of CPU before, and 1.19 to 1.37 after (four runs each of `startbench rate` under `perf stat`, on 4 busy cores).

**Not chosen.** To keep a namespace ready for every slot also avoids that queue, and `--spare-slots` does so. As the default it would take 300 KB for each slot, and slow the join of a host with many workers.

Nor would a tighter bound at admission have helped. A host already lets only as many starts wait as it has just finished, and 32 for each core. These bursts were smaller than the 70 that an idle worker must take,
and their keys were decided together, before any start had been late.

**Left.** Any other program that reads `/sys` often can still slow the making of namespaces. A worker itself does so once a second for each image and scratch disk in use, and to make or remove a cgroup.
A kernel that stalls for another reason, such as the lock of its cgroups, still delays what has been accepted (`stalled_host_delays_accepted_start`).

**Attacked by a non-author.** The descriptor is closed at `exec`, and a sandbox saw none of a cgroup. By reading, a worker would miss a mount on `/sys/fs/cgroup` that is made after it starts.
