# After a repair from an old disk, a feed waited for segments that had expired

**How it showed.** A review had suspected it. A ledger was restored from a backup whose results had since expired and been deleted. The run's feed then gave 503, and none of 20 later results that were intact in the store.
It would have done so for as long as the backup was old, up to `--result-retention`. Any backup of a cell that is over a day old lists such segments.

**Cause.** The cell's clock goes back with its log, so the new life kept those entries. Their segments had gone with their marks, which reads as [an old copy of the store](old-copy-of-store.md), and a feed passes over only 32 such entries.

**Mend.** Notes name the last segment of each life that has expired. A new life expires what its log has from before, as far as all of a stretch's segments are that old (`state/dropped.go`).
To go by what the store lacks would have been a guess, since it may still be being restored.

**Test.** `TestAnOldDisksFeedListsNoSegmentThatHasSinceBeenDeleted`. The script on real processes passes too.

**Cost.** Two new fields in a checkpoint and one in the notes, and at most one more small object for each round of expiry. The feed waits for the new life's first round, which is within 30 s.
A segment that was slow to be committed can expire that much sooner after a repair.

**A non-author broke it.** A segment that had expired, but was not yet deleted, is indexed again by the new life. It then passed for proof that all before it in the feed was as old.
In a cell with no later result, a loss of a minute before left the feed at once. Such a segment is now marked, and proves nothing (`TestASegmentThatHadExpiredBeforeItWasIndexedAgainTakesNoLossOutOfTheFeed`).

**Another non-author** showed that a sweep could delete a segment before its expiry was in the notes, which follow about a second later. A sweep now stores them first, and deletes nothing if the ledger does not give them
(`TestAnExpiryIsNotedBeforeItsSegmentIsDeletedUnlessTheStoreIsFull`, which failed before). That costs one call to the ledger for each page of a listing that has garbage.

**Still open** (`unnoted_expiry_blocks_feed`). If the store refuses those notes, the sweep goes on. A full store gets room only from the sweep, so to wait would keep it full for good.
