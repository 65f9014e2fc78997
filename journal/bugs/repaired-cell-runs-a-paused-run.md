# A repaired cell ran a paused run's new sandboxes

**Found by** the simulation, once it had pauses. The documents had admitted it.

**How it showed.** A cell is rebuilt or goes on from an old disk. Its workers join at once, and are told that no run is paused, or get the old disk's list. They accept sandboxes whose keys belong to other cells.

**Cause.** Only the cell's own keys waited for it to get its pauses back from its notes and from the other cells.

**Fix.** Until then each renewal says that the pauses are unknown, and the worker accepts nothing. It still ships its results.

**Test.** `TestARunsCallsOutliveACellsLives`.

**Cost.** A repaired cell's room is unused until its notes are read and every other cell has answered.

**What lost.** To keep workers from joining would have held up their results while another cell is down. To wait for the first witnesses would have idled the cell for up to 90 s.
