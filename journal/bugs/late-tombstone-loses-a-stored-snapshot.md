# A late tombstone loses a snapshot that has read stored

**Found by** the model that [made `lost` final](../snapshots.md#making-lost-final). It has not been seen on a cluster.

**How it shows.** A snapshot's record arrives after its worker is lost, just as a collector is writing its tombstone. The store holds that write until the doubt has lapsed. The snapshot reads `stored`, and then `lost`.

**Cause.** A doubt lasts for a minute, and the store has no conditional write.

**Weighed, and not built.** A doubt that never lapses gives 503 for ever if its collector dies. To bury whatever has a lapsed doubt would lose snapshots that had read `stored` before it.
Sweeps now [leave the snapshot's objects for 7 days](unfinished-copy-of-store-loses-snapshots.md), so an operator can bring it back.

**Mend.** [A conditional write](../snapshot-fates.md) now settles it: `TestAWriteThatTheStoreHoldsUpChangesNoSnapshotsState`.
