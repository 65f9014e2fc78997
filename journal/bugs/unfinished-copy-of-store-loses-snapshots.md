# An unfinished copy of the store loses snapshots

**Found by** a model that tested the fixes to the store. Its script is `unfinished_copy_of_store_loses_snapshots`.

**How it showed.** A collector was started on a copy that had all but one snapshot's records. A look-up called the snapshot lost, and it stayed so once the copy was whole.

**Cause.** The latest stamp shows that a store is current only if objects arrive in the order in which they were written. A copy takes them in any order.

**Not fixed.** An unfinished copy has the same objects as a store that has lost some. For that, snapshots.md promises `lost`, and that it is final even if the objects are put back.
So to drop the tombstone breaks one promise, and to give 503 for a snapshot that is known to have been stored breaks the other.

**Fixed in part.** The next sweep used to delete the record that had arrived late, and then its layers. Sweeps now leave both for 7 days, and deleting the tombstone brings the snapshot back
(`TestSweepsLeaveASnapshotThatWasCalledLostInAnUnfinishedCopy`). That costs the room of lost snapshots for that week, or until they expire, and a sweep's read of each buried record's tombstone.

**Test.** `TestBugAnUnfinishedCopyOfTheStoreLosesASnapshot`, which is expected to fail. It shows the burial, and has no stamp.
