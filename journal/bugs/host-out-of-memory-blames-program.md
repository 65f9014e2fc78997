# The host's want of memory was the program's

**How it showed.** A program within its limit read `out_of_memory` when its pod ran out, and a script whose child was killed printed `fail` and exited with 0 (`host_out_of_memory_blames_program`).
A worker with no descriptor to spare missed a kill, and the next sandbox was blamed for it (`uncounted_memory_kill_blames_next_sandbox`).

**Cause.** A cgroup's `oom_kill` counts the kills of any OOM killer. And an error in reading it was taken for 0.

**Mend.** Kills are compared with the times that the cgroup itself ran out (`memory.go`). Under v2 that is `oom` in `memory.events`. Under v1 it is the count of an eventfd, less that of one on the dock, which hears only of the cgroups above.
`memory.max_usage_in_bytes` would not do, since page cache takes it to the limit. If a kill was the host's, the sandbox is lost whatever its exit code. A count that cannot be read is tried for 10 s, and then the sandbox is lost.
A sandbox whose init the host kills was lost already, and still is: all its processes die with the init, so none outlives its timeout.

**Test.** `TestASandboxInWhichTheHostKillsForMemoryIsLost`, which has the converse too, and `TestAKillForMemoryIsCountedThoughTheWorkerIsShortOfDescriptors`.

**Cost.** A descriptor for each berth, so a worker asks for a higher `ulimit -n`.

**Later.** The counts miss a kill by the whole host's OOM killer in a sandbox that has also met its own limit. The kernel's log words the two differently, so the worker reads it whenever a sandbox has had a kill (`oomlog.go`).
`TestAKillForTheHostsMemoryIsToldFromTheSandboxsOwn` uses a fake log, since no test may exhaust the machine. A record that the kernel has overwritten by then is missed. [A kill by a program](kill-from-the-host-reads-137.md) was mended too.

**A non-author's attack.** Under v1, 200 processes at once, System V segments, sockets and a fork bomb never read `lost`, in programs or before file calls. Nor did 16 at once in berths that had earlier seen their pod run out.
