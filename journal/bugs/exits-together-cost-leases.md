# Programs that ended together cost their host its leases

**Found by** a model that tested a crowded host, with `programs_that_end_together_lose_their_host`.

**How it showed.** 96 workers on two cores lost 2,248 of 5,524 sandboxes when most of their programs exited at one moment.

**Cause.** Each ending helper weighs as much as a worker's thread. A late renewal boosted only its session, which does nothing outside the root CPU cgroup.

**Fix.** A worker whose renewal is 3 s old also gives its threads a nice value of -15, until it is renewed.

**Test.** `TestAWorkerWhoseRenewalIsLateGoesBeforeItsHelpers`.

**Cost.** Such a worker's other work goes first too.

**Replaced** by [a share of the CPU for workers](../host-cpu-shares.md).

**Not shown.** The script needs a whole machine, and was not run again. Nothing yet bounds how many sandboxes are taken apart at once, and every worker still measures its host each second.
