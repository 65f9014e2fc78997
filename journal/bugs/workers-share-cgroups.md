# Two workers took the same cgroups, and one killed the other's programs

**How it showed.** Two workers were in one cgroup, and each had its own `/dev/shm`. The first's programs read `completed`, 137 (`workers_with_own_locks_share_cgroups`).

**Cause.** A worker's cgroups were named by the number of its dock, which is unique only within one `/dev/shm`. A fence kills all that is in its worker's cgroups.

**Mend.** The name also has the device and inode of the dock's lock file. No other file of the kernel has those while the lock is held. This also covers two users in one cgroup, and a `/dev/shm` that is emptied under a running worker.

**Test.** `TestWorkersThatDoNotShareTheirLocksHaveDifferentCgroups`.

**Cost.** If a worker is killed and its `/dev/shm` is lost too, its empty cgroups stay until their parent is removed, as a container's is.
