# A sandbox counted as frozen for the rest of its life

**Found by.** A model that tested verdicts.

**How it showed.** After a resume, `sleep 2` had `frozen_s` 2.03, and a true timeout lost the sandbox (`neighbours_pause_leaves_a_freeze_that_never_ends`).

**Cause.** A worker's first freeze removed every empty freezer of the host, even that of a neighbour's paused sandbox whose command had been killed. So it was never thawed, and the tracer never saw the stop end.

**Fix.** A worker holds a lock on a freezer from the freeze until the thaw, and removes only those that it can lock.

**Test.** `TestAPauseEndsThoughAnotherWorkerTidiedUpMeanwhile`.

**Cost.** Under cgroup v1, one descriptor for each frozen sandbox. An older worker on the same host takes no notice of the lock.
