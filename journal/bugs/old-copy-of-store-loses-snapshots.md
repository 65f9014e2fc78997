# A moment on an old copy of the store lost snapshots for good

**Found by** a model that tested the operator's tools: `old_copy_of_store_loses_snapshots`.

**How it showed.** Collectors were started on a store's new place before the last copy. A snapshot whose state was read then stayed `lost` once the copy was whole.

**Cause.** A missing record was believed, and answered with a tombstone.

**Fix and cost.** [The folder of images has a stamp](results-are-confirmed-into-an-old-copy.md), and a look-up gets 503 without it.

**Test.** `TestAMomentOnAnOldCopyOfTheStoreLosesNoSnapshot`.
