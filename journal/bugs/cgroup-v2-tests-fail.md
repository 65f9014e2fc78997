# `make test-cgroup-v2` failed

**How it showed.** Seven tests failed in the guest.

**Cause.** It lacked programs that the tests had come to use, and the loop module. One failure was [a real bug](rootless-worker-loses-last-output.md).

**Mend.** The guest has them. `TestFailsToStartAndSaysWhy` allows for a start that is slow, as it is there.

**Test.** The target itself, which passed once, on Linux 6.1. It is not yet part of `make test`. It skips the tests that need erofs, or the freezer or `pids` of cgroup v1.

**Later runs.** It passed 0 times of 4, on a machine with a load of 60 to 180 on 32 cores, and two of those were stopped once they had failed. One failure was [a real bug](uncharged-memory.md).
The others were of tests that assume a CPU faster than an emulated one on a busy host, most often `TestASharedQuotaGivesWayToOneEachWhenSandboxesGetBusy`. So it stays out of `make test`.

**Cost.** None.

**A non-author's run**, at a load of 60 to 270, had four failures. `TestLeaksNothing` found two pooled networks fewer. It passes in the guest since [the worker's counts spare them](uncharged-memory.md), as do the tests of tracing and of pinned pages.
Two tests give a start 10 or 30 millicores, which is too little on an emulated CPU. And `TestMemoryThatNoCgroupCountsIsLimitedToo` once saw a program with too many locks complete, probably because a slow count puts the next one off.

**Two more runs**, at a load of about 100, did not finish. One hung in its second test with no output; the cause was not found, and that test then passed 42 times. In the other 112 tests passed,
`TestASharedQuotaGivesWayToOneEachWhenSandboxesGetBusy` failed again, and `TestWithoutRoot` was still running when the run was ended after 400 s.

**Three more whole runs**, at loads of 15 to 200, had these causes:

| failure | cause | now |
|---|---|---|
| A worker did not open: `fallocate: interrupted system call` | The system's. On Linux 6.1 any signal interrupts that call on a tmpfs. | It is tried again. This has no test of its own, since the kernel of the ordinary tests did not show it. |
| `TestLeaksNothing` found a goroutine too many | The test's, by reading: it judged a later census than the one that it had waited for. | [It judges that one](../replaced-tests.md). |
| `TestASlowStartIsNotATimeout` in two runs, and `TestDiskFiller` without root in one | The emulator's speed. The first writes 15 MB on 30 millicores, which takes about as long there as a start may. Both passed in a run of three tests. | Unchanged. |

That hang, and another, came as a worker opened, and left no stack. A shell loop that only turns tracepoints on and off hung the guest too, 2 times of 2, in `text_poke_bp`, and did not with one emulator thread.
So the script now gives the workers' tracepoints two idle users before it starts the other CPUs. Such a loop on those tracepoints then ran 700 rounds.

In the last run only `TestASlowStartIsNotATimeout` failed. The target has still not passed whole, and stays out of `make test`.

**Session 4.** The guest now has erofs, so the tests of images run there too. The host's load was about 20 to 120.

| run | what failed | cause | now |
|---|---|---|---|
| 1 | `TestASlowStartIsNotATimeout` | The test's. Its start takes 0.35 to 0.4 s of emulated CPU even when it is not throttled. Its quota and its pause leave 0.69 s before a start's bound. | [Replaced](../replaced-tests.md). |
| 2 | Two tests that sent a program SIGINT | [A new mend](kill-from-the-host-reads-137.md), which counts that as the host's kill. | They send SIGUSR1. |
| 2 | `TestATimeoutAfterTheDiskStalledIsNotThePrograms`, which had been skipped there | Its writer finished 64 MiB by 0.3 s after the thaw. We infer that on Linux 6.1 a loop device writes through a frozen filesystem. | The script skips it. |
| 2, 4 | `TestASharedQuotaGivesWayToOneEachWhenSandboxesGetBusy` | The test's. An emulated start outgrows 100 millicores, which ends the shared quota. Run 4 had cheaper starts, and that was not enough. | Replaced. |
| 3 | Five tests within `TestWithoutRoot` | In four, Python got nowhere in 30 s or 2 minutes, and in one a short command timed out. That part took 576 s, and 296 s in run 1. So it was probably short of CPU, but that is not shown. | Unchanged. It passed in the other runs. |

**Run 5 passed whole**, in under 8 minutes. That is 1 of 5, and the only run of the final tests, so the target stays out of `make test`.

A cluster in such a guest was also given a `pids` limit, a parent's `memory.max`, `memory.oom.group`, a freezer and `cgroup.kill`, as root and as nobody. Each verdict was right, but for `cgroup.kill` without root, which is a known issue.
A parent's `memory.high` showed [a real bug](memory-beyond-high-mark.md).
