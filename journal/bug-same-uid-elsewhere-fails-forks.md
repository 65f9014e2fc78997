# Processes elsewhere with a sandbox's uid fail its forks

**Open, but now rare.**

**How it showed.** In [the independent check](independent-check-6.md), six programs of three clusters read `completed` with exit code 2 within 3 s. Each had 30 bytes of stderr, the length of the shell's `Cannot fork`.

**Cause.** A sandbox's limit on processes is `RLIMIT_NPROC`, which the kernel counts by uid. Workers share uids out through `/dev/shm`, so those with another `/dev/shm` used the same ones.
Other tests ran on that kernel meanwhile, and some have sandboxes that fork up to their limit. Which one did was not seen.

**Test.** `same_uid_elsewhere_fails_forks` in test/known gives the same exit code and `Cannot fork`.

**Mended in part.** Such workers' uids are now [shifted apart](bug-containers-share-uids.md). They can still overlap by chance, and a worker does not notice that.

**Not tried yet.** A user namespace of the enclosure's own would have its own counts, and so would a `pids` cgroup for each sandbox.
