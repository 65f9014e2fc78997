# Processes elsewhere with a sandbox's uid fail its forks

**Open.**

**How it showed.** In [the independent check](independent-check-6.md), six programs of three clusters read `completed` with exit code 2 within 3 s. Each had 30 bytes of stderr, the length of the shell's `Cannot fork`.

**Cause.** A sandbox's limit on processes is `RLIMIT_NPROC`, which the kernel counts by uid. Workers share uids out through `/dev/shm`, so those with another `/dev/shm` use the same ones.
Other tests ran on that kernel meanwhile, and some have sandboxes that fork up to their limit. Which one did was not seen. The documents forbid such a host, but a worker does not notice it.

**Test.** `same_uid_elsewhere_fails_forks` in test/known gives the same exit code and `Cannot fork`.

**Not tried yet.** It was found at the end of a session. A user namespace of the enclosure's own would have its own counts, and so would a `pids` cgroup for each sandbox.
