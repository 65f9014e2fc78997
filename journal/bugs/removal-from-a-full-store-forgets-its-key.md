# A removal from a full store forgot its key

**Found by** a model that checked a record of clients' requests, by reading. Its script, `late_removal_undoes_a_pull_after_a_full_store`, shows it once it reads every page of the list.

**How it showed.** An image was removed while the store refused writes, and was pulled again later. A late copy of the removal then removed it once more.

**Cause.** `once` gave up on [the record of the key](late-removal-undoes-a-pull.md) after 3 s, and confirmed the removal.

**Fix.** The collector keeps such records in memory, answers from them, and writes them within a second of the store's return.

**Not built.** To refuse the removal would keep an operator from making room in a full store.

**Test.** `TestALateCopyOfARemovalFromAFullStoreUndoesNoLaterBuild`.

**Cost.** Up to 65,536 records in a collector's memory. Beyond that, keyed changes get 503.

**Left,** until [removals got a date](../snapshot-fates.md#the-removal). A collector has no disk, so the key dies with it while the store takes no writes. Other collectors do not know it meanwhile.
