# A store's backup stopped a sound cell

**Found by** a model that tested the operator's tools: `restored_store_stops_a_sound_cell`.

**How it showed.** A cell was rebuilt on a new store, and the old store's objects were copied in. At a collector's next restart the cell said that it had been rolled back, and lost its sandboxes.

**Cause.** Any `founding-` mark that a life had not seen at first counted as a later life's.

**Fix.** A mark has its time, and the marks that the store had then. A collector leaves one out only if neither names the other, and it is the older. So clocks decide only between lives that never shared a store.

**Test.** `TestAnEarlierMarkThatIsCopiedIntoTheStoreIsNoLaterLife`.

**Cost.** A read or two when a collector starts, in a cell that has been repaired.
