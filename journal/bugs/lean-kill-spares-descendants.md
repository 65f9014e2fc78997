# A kill spared a lean command's descendants

**Found by.** A model that tested the core.

**How it showed.** After signal 9 the command read `killed`, and what it had run under `timeout` went on to write a file (`lean_signal_9_spares_descendants`).

**Cause.** A visitor finds the descendants that left the process group in `/proc`, which a lean sandbox lacks.

**Fix.** There it mounts one that no path leads to.

**Test.** `TestAKillReachesALeanCommandsDescendants`.

**Cost.** A mount for each round of such a kill.
