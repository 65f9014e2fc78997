# Processes elsewhere with a sandbox's uid fail its forks

**Open, but now rare.**

**How it showed.** In [the independent check](independent-check-6.md), six programs of three clusters read `completed` with exit code 2 within 3 s. Each had 30 bytes of stderr, the length of the shell's `Cannot fork`.

**Cause.** A sandbox's limit on processes is `RLIMIT_NPROC`, which the kernel counts by uid. Workers share uids out through `/dev/shm`, so those with another `/dev/shm` used the same ones.
Other tests ran on that kernel meanwhile, and some have sandboxes that fork up to their limit. Which one did was not seen.

**Test.** `same_uid_elsewhere_fails_forks` in test/known gives the same exit code and `Cannot fork`.

**Mended in part.** Such workers' uids are now [shifted apart](bug-containers-share-uids.md). They can still overlap by chance, and a worker does not notice that.

**Not tried yet.** A user namespace of the enclosure's own would have its own counts, and so would a `pids` cgroup for each sandbox.

**Also seen.** Copies of that test once ran side by side, each with its own `/dev/shm` but all in one cgroup. Some programs then read `completed` with exit code 137, two of them at the same instant.
Such workers take the same dock, and so the same cgroups, and one that stops probably kills the others' programs. The test now has cgroups of its own, as a container has.
`workers_with_own_locks_share_cgroups` has since shown it. No mend has been tried; a lock on the dock's cgroup directory would not depend on `/dev/shm`.
