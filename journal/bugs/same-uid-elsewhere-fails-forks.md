# Processes elsewhere with a sandbox's uid fail its forks

**Mended between workers. Open for other programs.**

**How it showed.** In [the independent check](../independent-check-6.md), six programs of three clusters read `completed` with exit code 2 within 3 s. Each had 30 bytes of stderr, the length of the shell's `Cannot fork`.

**Cause.** A sandbox's limit on processes is `RLIMIT_NPROC`, which the kernel counts by uid. Workers share uids out through `/dev/shm`, so those with another `/dev/shm` used the same ones.
Other tests ran on that kernel meanwhile, and some have sandboxes that fork up to their limit. Which one did was not seen.

**Test.** `same_uid_elsewhere_fails_forks` in test/known gives the same exit code and `Cannot fork`.

**Mend, for workers.** A worker takes each range of uids at random, and claims it with a read lock on one byte of `/proc/self/ns/user`. That is the same file in every container that has the same uids.
It then looks for another's claim, and passes over the range if there is one (`ids.go`). This replaced [a shift by device number](containers-share-uids.md), and covers the ranges of images too.
Anybody can lock that file, so after 64 claims a worker takes a range all the same. A hostile sandbox can then bring back a chance of 1 in 14,000 for each pair of workers, and cannot stop one.

**Its tests.** `TestWorkersThatDoNotShareTheirLocksHaveDifferentUIDs` now has 16 workers take 16 ranges, where it had two take any, and `TestClaimingEveryUIDStopsNoWorker`.

**Cost.** Three system calls for each range. A worker's uids change when it restarts.

**Left.** Processes that are no worker's, which the operator is told [to keep off these uids](../../docs/hosts.md). Two mends were worked through on paper, and not built:

- A user namespace for the enclosure has its own counts of processes. But the kernel charges all its inotify watches to its one owner, so one sandbox could use up its neighbours'.
- A user namespace or a `pids` cgroup for each sandbox would do. Either changes every start, and the second must be told apart from the host's refusals in `forks.go`.
