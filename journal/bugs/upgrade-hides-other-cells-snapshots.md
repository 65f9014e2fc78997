# During an upgrade, a list of snapshots had only the first cell's

**Found by** a model that tested the operator's tools: `upgrade_hides_other_cells_snapshots`. [An earlier fix](snapshots-with-a-store-for-each-cell.md) had brought it.

**How it showed.** With new collectors and a scheduler of 687ab01f, the list succeeded and left out the other cells.

**Cause.** Such a scheduler names no cell, which read as cell 0.

**Fix.** A request with no cell lists the whole store. It costs nothing.

**Test.** `TestAListThatNamesNoCellHasEveryCellsSnapshots`.
