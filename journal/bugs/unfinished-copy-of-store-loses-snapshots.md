# An unfinished copy of the store loses snapshots

**Found by** a model that tested the fixes to the store. Its script is `unfinished_copy_of_store_loses_snapshots`.

**How it showed.** A collector was started on a copy that had all but one snapshot's records. A look-up called the snapshot lost, and it stayed so once the copy was whole.

**Cause.** The latest stamp shows that a store is current only if objects arrive in the order in which they were written. A copy takes them in any order.

**Not fixed.** No fix was tried. Taking `lost` back would break its promise. A fix needs a record outside the store of which snapshots were stored.

**Test.** `TestBugAnUnfinishedCopyOfTheStoreLosesASnapshot`, which is expected to fail. It shows the burial, and has no stamp.
