# A cell read `drained` while its worker was only down

**Found by** a model that tested cells, by reading. A script then showed it on a real cluster.

**How it showed.** A draining cell's last worker was killed with a result in its spool. After its verdict, `swarmbox status` said `drained`. An operator who then dropped that disk lost the result.

**Cause.** The command went by the number of live workers, and the fleet's summary did not say how the others had left.

**Fix.** A worker's goodbye says `draining` only if its drain is complete and it has no refused results. The ledger then marks all incarnations of that name. A cell with no worker names those that are
neither marked nor shipped, and reads `drained` only if there are none. A repaired cell does not until it has read its notes.

**Test.** `TestACellIsVacatedOnlyOnceEveryWorkerHasDrained`, `TestARepairedCellIsNotVacatedWhileAWorkerIsAway`, `TestAGoodbyeSaysDrainingOnlyIfTheDrainIsComplete`, `TestStatusSaysDrainedOnlyOfAVacatedCell`.

**Cost.** `Fleet.Cell` has two more fields, and a drained worker tries its goodbye for up to 8.4 s. A cell reads `workers missing`, though nothing is at risk, if a goodbye was lost, if a worker died with an empty spool, or after a rebuild, since notes lack the mark.
To start the named workers once clears that.

**What failed.** A model that tested the fix found that an earlier version's worker says `draining` when it is interrupted too. So the ledger does not believe a goodbye that leaves a published result unstored.

**Wrong guess.** The fix was first put off because a machine that is gone for good seemed to need a new command. A worker of its name on an empty directory does that, as it already did for a lost disk.
