# A snapshot got 503 for ever once the store lost a layer that another cell had pulled

**Found by** a model that tested the operator's tools, as a suspicion. Its script did not show it, but the test below did. [An earlier fix](snapshots-with-a-store-for-each-cell.md) had brought it.

**How it showed.** With two collectors in each cell, both restarted, the snapshot was neither mended nor called lost.

**Cause.** The scheduler asks each collector of the cell that pulled the image, and stops at an error. One that did not know the image's name gave an error for another cell's snapshot.

**Fix.** It says that it cannot mend the layer, and the scheduler goes on. A cell that has another store is passed over. It costs nothing.

**Test.** `TestASnapshotWhoseFirstImageNoCellCanMendIsLost`.
