# Under cgroup v2 a worker joined, and failed every sandbox

**How it showed.** Each read `failed_to_start`, for want of `memory.max` (`cgroup_v2_worker_fails_every_sandbox`).

**Cause.** The worker read `/proc/self/cgroup` twice, and another worker moved it in between. The error of making a spare was dropped.

**Mend.** It reads the file once, and has one directory under v2. For the class: before it joins, every worker starts one idle sandbox with limits, and exits with the error if it cannot.

**Test.** `TestAWorkerThatWasMovedFindsTheCgroupThatItInherited` and `TestAWorkerThatCannotSetLimitsStartsNoSandbox`.

**Cost.** One sandbox at each start of a worker. A worker that cannot start one does not ship its spool until it can.

**Attacked by a non-author.** A worker that was killed, and came back on a full disk, passed its trial and shipped its spool. The rest was only read: no guest was booted.

**A non-author's check.** The tests of `cgroup_test.go` fail if the step up from `swarmbox-nodes`, the check for one directory, or the first sandbox is taken out. `TestWithoutRoot` now checks that `TestRunsWithoutLimitsOnlyIfAllowed` has run.
