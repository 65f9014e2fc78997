# A cell that was rebuilt while it was being added could not be added

**Found by** the simulation: seed 13 of `TestARunsCallsReachAddedAndRepairedCells`.

**How it showed.** `cell add` had founded a cell, whose ledger then lost its disks before the map listed it. After the rebuild, `cell add` said for ever that the cell had been in use.

**Cause.** Every rebuilt cell counted as one that had served.

**Fix.** One that has read its store, and has found neither a map nor a result, may be added. `cell add` waits for that reading.

**Test.** `TestACellThatWasRebuiltBeforeItWasAddedSaysThatItIsUnused`.

**Cost.** None.
