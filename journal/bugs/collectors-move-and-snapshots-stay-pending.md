# Snapshots stayed pending, and reads hung, after collectors moved

**Found by** models that tested snapshots and the operator's tools. Scripts: `snapshot_stays_pending_after_collector_moves`, `image_reads_hang_after_collectors_move`, `snapshot_stays_pending_after_collectors_are_replaced`, `read_hangs_after_collectors_are_replaced`.

**How it showed.** After a rolling update of collectors, snapshots were never stored, and reads of images and drains hung.

**Cause.** A worker knew collectors only from the addresses that came with an image.

**Fix.** It uses its own cell's collectors as its renewals list them, and asks those where another cell's are.

**Tests.** `TestSnapshotsWithAStoreForEachCellAndCollectorsThatMove`, `TestAReadGoesOnOnceEveryCollectorHasMoved`.

**Cost.** One more call to find another cell's collectors.
