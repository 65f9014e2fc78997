# Under cgroup v2 a worker exited, or silently had no limits

**How it showed.** 6 of 20 starts of `swarmbox up` went wrong (`cgroup_v2_worker_exits_or_has_no_limits`, `cgroup_v2_rootless_worker_has_no_limits`).

**Cause.** A worker that had been moved into `swarmbox-nodes` checked the controllers there, before the mover had enabled them. Without root the error was dropped.

**Mend.** It goes up first, and then checks. A worker that cannot set limits refuses to start without `--allow-no-limits`, which `up` passes when it has printed its warning.

**Test.** `TestAWorkerThatWasMovedFindsTheCgroupThatItInherited` and `TestRunsWithoutLimitsOnlyIfAllowed`.

**Cost.** `swarmbox worker` needs the new flag where it has neither root nor a cgroup.

**Attacked by a non-author.** Only by reading, which found nothing.

**A non-author's attack.** In the guest, as root and as nobody, four workers started at once in a cgroup whose other processes kept forking, and again after a kill. All ran sandboxes with their limits.
