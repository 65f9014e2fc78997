# The test of the procedures failed by chance, and CI refused a session

**How it showed.** `TestTheProceduresWorkAsTheyAreWritten` waited two minutes for `wrong ledger directory`, which was never logged.

**Cause.** The test was wrong. To lose all of a cell's disks, it had each machine stop its ledgers, empty them and start them, side by side.
When one machine was half a second ahead, its empty replica copied the log from the two that still ran. The cell then lost two disks and not three,
and rightly kept its founding. So the directory that the test put back was old, and not foreign. A sleep of 2 s on two machines shows the same failure.

**Mend.** The test stops all the ledgers before it empties any. A wait that runs out now says what it was for.

**Test.** The same one, with the same checks and limits. With that sleep before the stop it now passes.

**Cost.** None.

**Attacked by a non-author,** who ran the script 18 times under the race detector, with random delays of up to 3 s before each unit's stop or start. Some runs also had long waits around the workers' stop, or a replica paused during the rebuild. All passed.
The wait for `drained` was met by the line that the upgrade had logged, so the next step could overtake the drain. It now waits for a new line.
