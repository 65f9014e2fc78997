# A rebuilt cell believed an old copy of its store

**Found by** a model that tested the fixes to the store. Its script is `repaired_cell_believes_an_old_copy`.

**How it showed.** A cell was rebuilt, and an old copy of its store was then mounted. A stored snapshot read lost, and got 503 once the right store was back.

**Cause.** A rebuilt ledger knows no stamp until the next change to a snapshot or a tag.

**Fix.** A collector that meets a life with no stamp commits the latest one that its store has (`recallStamp`). It writes no new one, which the right store would lack if the cell had been rebuilt on a copy.

**Test.** `TestARebuiltCellLearnsItsStampFromTheStore`.

**Cost.** One listing when a collector meets such a life. A cell that is rebuilt on an old copy still believes it. If the right store has swept that copy's stamp, it then gets 503 until its `id-` is emptied.
