# A damaged pending snapshot hung

**Found by** a model that tested snapshots. Scripts: `damaged_pending_snapshot_hangs`.

**How it showed.** It read `pending` for good, its fork outlasted its timeout, and the worker did not drain.

**Cause.** The collector's refusal was retryable, and damage was counted only for layers in the store.

**Fix.** After a failed upload the worker checks its copy, and asks other workers for what is damaged. If none sends it for 10 s while the store says that it lacks the layer, the snapshot and its readers are lost.

**Tests.** `TestAPendingSnapshotWhoseOnlyCopyIsDamagedIsLost`.

**Cost.** One more read of the layer after each failed upload.
