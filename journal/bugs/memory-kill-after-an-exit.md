# A kill for memory after a command's exit became its reason

**Found by** a model that read [the wait for `tee`](tee-loses-a-commands-output.md). It had no script.

**How it showed.** A command exited with 3, and read `out_of_memory` because a leftover was killed during that wait.

**Cause.** The worker counted kills when the ending came, which is now up to 2 s after the exit.

**Fix.** The visitor sends a frame as the wait begins, and the worker counts them then. `memory_kills` still has them all.

**Test.** `TestAKillForMemoryAfterACommandHasFailedIsNotItsReason`.

**Cost.** One frame, for a command that leaves a filter.
