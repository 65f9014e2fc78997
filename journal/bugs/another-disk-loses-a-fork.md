# A fork was lost for a disk that it had never read

**How it showed.** Two tests of images lost a fork in one run of CI. One worker's log said "a disk that it has read from has failed a read"; the other's was not shown. Other tests were failing their own loop devices meanwhile.
A run of rollouts on a shared machine lost 10 of 96 in the same way.

**Cause.** The tracer [hashed loop devices to 32 classes](../frozen-hosts.md), and a failed read counted for a whole class. A sandbox in an image ignored that count, but a fork with layers could not.
A host has hundreds of loop devices, and the reads of an image fail whenever it is abandoned, so this did not need a bad disk.

**Wrong guesses.** Reads of an image do not fail while the store is away: they wait. A misaligned `O_DIRECT` read is refused before it is traced, at least on Linux 7.3.

| option | |
|---|---|
| Watch a fork's layers one by one, like its image | It leaves the same bug for roots and real disks, and a failed write of the parent would lose the fork. |
| More classes | It only makes the loss rarer. |
| **An account names the disks that it has read** | It is exact up to 32 disks, and needs no exception for loop devices. |

**Mend.** The last of those. The host keeps the time of each disk's last failed read. A sandbox that has read more than 32 disks is lost when any disk fails a read.

**Test.** `TestAFailedReadCountsOnlyForTheSandboxesThatReadThatDisk` failed 10 times of 10 before, and none after.
Beside eight failing loop devices, `TestAStartOutlastsAnOutage` failed 2 times of 6 before, and none after. `TestAMomentOnAnOldCopyOfTheStoreLosesNoSnapshot`, whose forks are brief, passed 6 of 6 both times.

**Cost.** 256 bytes more in each account. A look at a sandbox makes one system call for each disk that it has read, where it made one in all. That was not timed.
