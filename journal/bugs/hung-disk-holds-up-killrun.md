# A hung disk held up the kill of a run that it had no part in

**Found by** a model that tested the core. Scripts: `hung_disk_of_another_worker_blocks_killrun`.

**How it showed.** `KillRun` got 503 for as long as one worker's disk hung, though the run's sandboxes were all on others.

**Cause.** An offer waited for its scratch disk without bound, and a kill waits for every undecided candidate.

**Fix.** The candidate is refused once its offer has run out, and the room is given back later. Meanwhile creates that need the disk are refused at once.

**Tests.** `TestAHungDiskDoesNotHoldUpTheKillOfARunThatItHasRefused`.

**Cost.** A goroutine and a timer for each create in an image.
