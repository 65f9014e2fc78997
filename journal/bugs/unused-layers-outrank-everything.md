# Unused layers wedged a worker, and cost it snapshots

**Found by** a model that tested snapshots. Scripts: `stored_snapshots_wedge_the_worker`, `exit_snapshots_lost_to_unused_layers`.

**How it showed.** After 27 jobs an idle worker gave 429, even after a restart. Another lost 8 of 20 snapshots.

**Cause.** The cache evicted only at a line below those of creates, copies and the evictor, and none of them could ask it for room.

**Fix.** They all take room from [the account](../one-account-for-the-disk.md), which evicts first.

**Tests.** `TestASmallDiskUnderChurnLosesNothingWhileTheStoreIsDownAndRecovers`, `TestASnapshotAtExitTakesTheRoomOfItsScratchDisk`, `TestARequestGetsTheRoomOfOtherWorkersUnusedLayers`.

**Cost.** See [the account](../one-account-for-the-disk.md).
