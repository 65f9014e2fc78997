# A slow disk read as a program's timeout

**How it showed.** On a disk that wrote 1 MiB a second, a program that writes 16 MiB read `timeout` (`slow_disk_reads_timeout`).

**Cause.** The worker noticed only a disk that completed nothing for a whole second.

**Mend.** Each second it also compares how long a sandbox's loop devices were busy with what they did, at 10 ms for a request and 8 MiB a second. A timeout is `lost` if the excess is 1 s, and a tenth of the time that the program ran.
Time spent waiting would not do as the measure, since any program can keep its disk busy. It cannot make a busy disk do little.

**Test.** `TestATimeoutOnASlowDiskIsNotThePrograms`, which has the converse too. Eight programs that flooded their disks at once, in four ways, all read `timeout`.

**Cost.** If so many sandboxes flood one disk that each gets less than that rate, their timeouts are `lost`. A disk that is above it counts against a timeout, as a slow CPU does.

**A non-author** tried storms of `fsync` and `sync`, direct writes of 32 MiB under quotas of 10 to 100 millicores, and reads through 16 MiB of memory beside spinning children. All eight read `timeout`.
That was on Linux 6.18, which throttles a process only as it leaves the kernel.
