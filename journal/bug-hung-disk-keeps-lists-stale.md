# One hung disk kept every list stale

**How it showed.** By reading, and then with one worker's fsyncs held. For as long as that lasted, E2B's list gave 503, and a trainer could not resume a run that was about as old as the retention.

**Cause.** A list said `stale` if any worker's statuses did, since it might lack that worker's sandboxes. But a disk holds up only exits. The worker keeps its lease, so nothing ended it.

**Mend.** A publish says whether starts may be late too, as they may after a pause. Otherwise a stalled worker flags only its own sandboxes, lists of `exited` ones, and `ListRuns`.
A sandbox that ends without having run is published as `accepted` while its result waits for the disk, so that no list lacks it.

**Test.** `TestAHungDiskMakesOnlyAListOfExitsStale` and `TestASandboxThatNeverRanIsPublishedWhileItsResultWaitsForTheDisk`.

**Cost.** A field in a publish. A list that is not `stale` can have sandboxes that are.
