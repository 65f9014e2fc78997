# An unfinished copy of the store loses snapshots

**Found by** a model that tested the fixes to the store. Its script is `unfinished_copy_of_store_loses_snapshots`.

**How it showed.** A collector was started on a copy that had all but one snapshot's records. A look-up called the snapshot lost, and it stayed so once the copy was whole.

**Cause.** The latest stamp shows that a store is current only if objects arrive in the order in which they were written. A copy takes them in any order.

**No whole fix exists.** An unfinished copy has the same objects as a store that has lost some. For that, snapshots.md promises `lost`, and that it is final even if the objects are put back.
So to drop the tombstone breaks one promise, and to give 503 for a snapshot that is known to have been stored breaks the other.
`TestASnapshotThatHasReadLostNeverReadsStored` takes the same steps as this bug's known test, and demands `lost`.

**Weighed.** A stamp could list every snapshot, but a cell has millions, and its collectors stamp side by side. A copy could be told by its objects' dates, but nothing shows when it is whole.

**Fixed while its worker remembers it.** That worker's word has the snapshot's image, so a collector that finds all of its layers writes the record again
(`TestASnapshotThatItsWorkerRemembersOutlastsACopyThatLacksItsRecord`). That also mends a store that has lost both copies of the record.
It does not help if a layer has yet to be copied, or once the worker has restarted or stored 4,096 later snapshots.

**Fixed in part.** The next sweep used to delete the record that had arrived late, and then its layers. Sweeps now leave both for 7 days, and deleting the tombstone brings the snapshot back
(`TestSweepsLeaveASnapshotThatWasCalledLostInAnUnfinishedCopy`). That costs the room of lost snapshots for that week, or until they expire, and a sweep's read of each buried record's tombstone.

**Test.** `TestBugAnUnfinishedCopyOfTheStoreLosesASnapshot`, which is expected to fail. It shows the burial, and has no stamp.
