# A store that a cell had left brought back its deleted snapshots

**Found by** a model that tested the operator's tools: `moved_store_brings_back_a_deleted_snapshot`. [An earlier fix](snapshots-with-a-store-for-each-cell.md) had brought it.

**How it showed.** A cell was moved out of a shared store, and later went down. Other cells answered for it from the old store, so a deleted snapshot ran and a new one was not listed.

**Cause.** A cell was taken to share a store if its `id-` was there, and a move leaves that behind.

**Fix.** Collectors ask the other cells for their latest [stamps](results-are-confirmed-into-an-old-copy.md). While one is missing from their store, that cell's folder has an object `moved`, and they do not answer for it (`collector/sharing.go`).

**Test.** `TestNoCellAnswersForAnotherFromAStoreThatItHasLeft`.

**Cost.** Each collector makes one call a second to another cell, and two reads if its stamp has changed. A move is unseen if the cell goes down within about a second for each cell of its first change.

**A bug that this brought,** found by a model that read the code. A collector looked for each stamp only once, so a mark that was wrong, or had been deleted, stayed so until that cell's next change.
It now looks again every 10 s, and ignores a replica that is not ready, whose stamp may be old (`TestACellIsNoLongerMarkedAsMovedOnceItsStampIsBack`; the second part has no test). That costs two reads in 10 s for each other cell, and a listing if it has its own store.
