# A sandbox that ended during a write had half of each version in its result

**Found by** a model that tested the fixes of other bugs, with `write_as_a_sandbox_ends_tears_the_file`.

**How it showed.** A sandbox with no image ended while a file of 12 MB was written again. Its output file began with the new bytes and ended with the old.

**Cause.** A large file in memory is overwritten in place, since a second copy would take the program's memory. The sandbox's end killed the writer, and then read the output files.

**Fix.** The writer and its visitor share one flag. Either the write is given up before it changes the file, or the end waits for it. If it is not done in the 5 s that an end waits for calls, as when the worker is paused, a sandbox that has output files is `lost`.

**Test.** `TestASandboxThatEndsDuringAWriteHasAWholeFile`.

**Cost.** A kill or a timeout during such a write comes up to 5 s later.

**What the fix broke.** Background processes ran on during that wait. They changed output files after the kill, and if they used up the writer's quota the sandbox was `lost`. A model that read the fix found it, with `killed_sandbox_runs_on_during_an_upload`. The writer's visitor now stops them first. `TestNothingRunsOnWhileASandboxsEndWaitsForAWrite` shows it.
