# A wait for a root's slow disk read as a timeout

**Found by.** A model that tested verdicts.

**How it showed.** A program that read 4 MiB from a root at 256 KiB a second read `timeout`, with no stall (`slow_root_disk_gives_a_false_timeout`).

**Cause.** The worker measured only scratch disks and images.

**Fix.** Each look reads the statistics of the root's device. The time by which it was slower than the slowest sound disk is a stall, for a sandbox that has or had a thread waiting for I/O. The script's program now completes, after 16 s.

**Test.** `TestASlowRootStallsOnlyTheSandboxesThatWaitForIO`, on counters. Only the script has a real slow disk.

**Cost.** One read for each start and each look.

**Rejected.** Losing every timeout while that disk is slow, as for a scratch disk, would take their verdicts from all of a host's endless loops.

**Still open.** A root that is not on one block device, as on overlayfs or btrfs, has no such statistics.
