# A rebuilt cell believes an old copy of its store

**Found by** a model that tested the fixes to the store. Its script is `repaired_cell_believes_an_old_copy`.

**How it showed.** A cell was rebuilt, and an old copy of its store was then mounted. A stored snapshot read lost, and got 503 once the right store was back.

**Cause.** A rebuilt ledger knows no stamp until the next change to a snapshot or a tag.

**Not fixed.** No fix was tried. A collector could stamp a store that has stamps as soon as it meets such a ledger. But a cell that was rebuilt on the old copy would then refuse the right store.

**Test.** `TestBugARebuiltCellBelievesAnOldCopyOfTheImages`, which is expected to fail.
