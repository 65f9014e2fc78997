# Stored keys ran again after a rebuild

**Found by** a model that tested the operator's tools: `stored_keys_run_again_after_rebuild`.

**How it showed.** A cell was rebuilt without its witnesses' disks, and its store was slow. About 128 of 240 keys whose results were stored got a second sandbox.

**Cause.** A new life seats witnesses after 90 s, whatever it has read. They copy the ledger's keys once.

**Fix.** A ledger refuses that copy until it has read the recent segments, and its live workers have shipped their spools. The second wait ends after 90 s, since a worker may lie. It need not wait if every one of the last witnesses is back with its keys.

**Test.** `TestARebuiltCellGivesEachAnswerOnlyOnceItHasReadWhatThatRestsOn`, `TestKeysWaitForTheStoreAndTheSpoolsUnlessEveryLastWitnessHasItsMap`.

**Cost.** Without its witnesses, a cell takes no keys until that much is read, which is about 100 s at full size. With them, the scenario *cell-rebuilt* served again after 12.8 s. A key that only an unreadable segment knew [still ran again](unreadable-segment-forgets-keys.md).

**What lost.** To excuse a witness that had inherited any earlier map. That map may be from a worker that was a witness long ago.
