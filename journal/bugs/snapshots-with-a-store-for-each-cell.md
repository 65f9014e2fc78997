# Snapshots were lost, or not listed, with a store for each cell

**Found by** models that tested snapshots and the operator's tools. Scripts: `snapshots_never_stored_with_a_store_per_cell`, `snapshot_goes_to_another_cells_store_and_is_lost`, `list_of_snapshots_misses_other_stores`, `stored_snapshots_are_not_listed`, `stored_snapshot_needs_its_cell`, `built_images_are_refused_while_another_cell_is_down`.

**How it showed.** Snapshots stayed pending or read `lost` with no fault, and lists left stored ones out. With one cell down, stored snapshots and built images could not be used.

**Cause.** Workers fell back on other cells' collectors, whose stores may be others. Schedulers asked one cell.

**Fix.** A snapshot is stored only through its own cell, and names the cells that have its earlier layers. Lists and look-ups ask the other cells too.

**Tests.** `TestSnapshotsWithAStoreForEachCellAndCollectorsThatMove`, `TestASharedStoreServesWhatACellThatIsDownHasStored`.

**Cost.** A list calls every cell.
