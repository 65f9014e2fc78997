# A sandbox took the host's memory through sockets and file locks

**How it showed.** One of 32 MiB held 256 MiB in spliced pages, netlink's answers or file locks (`splice_takes_host_memory`, `netlink_takes_host_memory`, `file_locks_take_host_memory`).
With 30,000 locks on a shared file it made a neighbour read `timeout` (`locks_time_out_neighbour`).

**Cause.** The kernel charges these to no cgroup, and a filter that refused them would break `sendfile`, `getifaddrs` and SQLite.

**Mend.** The worker counts them, for each sandbox that has used 20 ms more CPU. It ends one as `out_of_memory` if its sockets hold more than its `memory_mib`,
or it has over 65,536 locks, or over 2,048 on one shared file. The counts are the kernel's own, and no estimates. But the kernel does not say which bytes are shared, so 200 KB of one file, sent to 300 Unix sockets and not yet read, count as 57 MiB, as they would after `write`. The reproductions now end at 32 to 80 MiB.

**Test.** `TestMemoryThatNoCgroupCountsIsLimitedToo` and `TestALeanSandboxIsNotBlamedForItsNeighboursSockets`.

**Cost.** Each worker wakes ten times a second, and a busy sandbox is counted up to 25 times a second. The bound comes late: on a worker with 200 sleeping sandboxes, one that wakes is seen within 10 s.

**Still open.** [Listings and hidden locks are now limited](overlay-listings-take-host-memory.md). The pages that `splice` makes are not (`unaccepted_sockets_take_host_memory`).
The kernel does not list the bytes in a connection that has not been accepted. Pipes are not counted, and a page that holds one byte counts as one byte.

- Sampling those pages like the objects was written, and could not be run. They come from the one allocator that has no tracepoint, and the kernel that the tests run on refuses, with `EPERM`, a BPF program that is attached to a function. So it was taken out.
- A limit on connections that are not accepted would end an honest server that has stalled, and would leave the other two ways.
- The host's own total does not say whose the memory is, and on a busy host it moves by more than a sandbox's limit.
- A helper could copy the bytes in place of `sendfile`, by seccomp's notifications. But a signal would then either repeat bytes that had been sent, or could not interrupt the call.

**A bug of this mend.** Locks were counted once for each copy of their descriptor, so a program with 14,000 read `out_of_memory`, and `TestAVerdictDoesNotWaitForACostlyDeath` failed. Copies are now found with `kcmp`, and counted once.

**Another, which a non-author found.** The socket with which the worker counts lingers for a moment, so a third of busy sandboxes left a network namespace that could not be used again.
The worker now makes it only where there is a Unix socket to count. `TestCountingABusySandboxDoesNotSpoilItsNetwork` failed 3 times of 3 without that. A busy sandbox that has Unix sockets can still cost a new namespace.

**Attacked by a non-author.** In an emulator, one count was so slow that the next did not come within 20 s of CPU. The wait after a count is now at most 2 s of CPU. `TestACostlyCountPutsTheNextOffButNotForLong` fails without that.

**Copies were still counted** if two open files listed the same locks, since only the last descriptor was kept for each list. So a program with 8 shared locks and 300 children read `out_of_memory`.
All are now kept, in `kcmp`'s order. `TestCopiesOfADescriptorDoNotMultiplyItsLock` failed without that.
No guard touched g++, git, SQLite in 8 processes, Node.js, 480 threads, 3,800 sockets, 30,000 new files, or CPython's tests of sockets, files and multiprocessing.
