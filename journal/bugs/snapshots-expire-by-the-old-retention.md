# Snapshots expired by the old retention

**Found by** models that tested snapshots and the operator's tools. Scripts: `snapshot_expires_by_the_old_retention`.

**How it showed.** After `--result-retention` was raised, new snapshots still expired by the old one.

**Cause.** A worker learned the retention only when it joined.

**Fix.** Each renewal brings it.

**Tests.** `TestASnapshotGetsTheRetentionThatItsCellHasNow`.

**Cost.** A few bytes in each renewal.
