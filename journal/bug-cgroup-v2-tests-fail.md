# `make test-cgroup-v2` failed

**How it showed.** Seven tests failed in the guest.

**Cause.** It lacked programs that the tests had come to use, and the loop module. One failure was [a real bug](bug-rootless-worker-loses-last-output.md).

**Mend.** The guest has them. `TestFailsToStartAndSaysWhy` allows for a start that is slow, as it is there.

**Test.** The target itself, which passed once, on Linux 6.1. It is not yet part of `make test`. It skips the tests that need erofs, or the freezer or `pids` of cgroup v1.

**Cost.** None.
