# Workers in two containers gave their sandboxes the same uids

**How it showed.** `TestForkBomb` got 508 processes and not 511, while clusters that had their own `/dev/shm` ran on the machine. That they were the cause is inferred.

**Cause.** Workers share out uids through locks in `/dev/shm`, so the first worker in each container took the same ones. The kernel limits processes by uid, so a sandbox's fork could fail for a stranger's processes.

**Mend.** A worker's uids are shifted by the device number of its `/dev/shm`, which differs between containers.

**Test.** `TestWorkersThatDoNotShareTheirLocksHaveDifferentUIDs`.

**Cost.** None. Containers with over 37 workers each, or whose device numbers are far apart, can still overlap by chance. Mounting the host's `/dev/shm` in them rules that out.

The shift has since been [replaced by claims](same-uid-elsewhere-fails-forks.md).

**Attacked by a non-author.** Only by reading, which found nothing.
