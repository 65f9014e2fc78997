# After a repair, a late attempt of a kill hit the run's later sandboxes

**Found by** the simulation, once it had late attempts of a run's calls.

**How it showed.** `KillRun` returned, and a cell was then repaired. An attempt of that call came late, and killed sandboxes that had been created since. A late pause could undo its resume in the same way.

**Cause.** A cell knows a repeated call by its log. Notes and other cells give it back only the runs that are paused.

**Fix.** A cell says how long ago it was repaired, and that counts as a call on every run. An attempt whose `began_us` is earlier gets 409, and only a caller that is still there sends it again.

**Test.** `TestARunsCallsOutliveACellsLives`.

**Cost.** One more attempt for a call that is under way during a repair. A caller that sends no `began_us` is as exposed as before.

**What lost.** To put kills in the notes. Those are a second behind, and a thousand runs can be killed in that time.

## With no `began_us`

A model that checked clients' records sent such a copy after one of two cells was rebuilt, and it killed that cell's later sandboxes. At first another cell's memory of the call stood for its date, which failed once every cell had been repaired.
A kill that has a key is now [refused without a date](../dated-kills.md).
