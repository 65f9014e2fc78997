# A `cell` command went by a map that a repair had lost

**Found by** the simulation: seed 1 of `TestARunsCallsReachAddedAndRepairedCells`, as "keys are still moving".

**How it showed.** The operator drained cell 0. Less than a second later that cell lost its disks, before its notes or the other cell had the new map. After the repair, the operator's resume said "the map is changing" for ever. A second drain would have been reported as made, with nothing changed. It takes a command that is running during the repair.

**Cause.** Each step read the ledger's map, but went by the highest version that the operator had ever heard. It also took the map of a repaired cell that had yet to get its later versions back.

**Fix.** A step goes by the map that it has just read, and takes none that may be old. `cell move-replica` looks for its two addresses in that map too.

**Tests.** `TestAnOperatorDoesNotGoByAMapThatARepairHasLost` and `TestAnOperatorDoesNotGoByTheMapOfAnOldDisk`.

**Cost.** A command with nothing to change now also waits until a repaired cell 0 has its map back.
