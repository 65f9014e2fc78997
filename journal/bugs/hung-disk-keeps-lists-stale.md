# One hung disk kept every list stale

**How it showed.** By reading, and then with one worker's fsyncs held. For as long as that lasted, E2B's list gave 503, and a trainer could not resume a run that was about as old as the retention.

**Cause.** A list said `stale` if any worker's statuses did, since it might lack that worker's sandboxes. But a disk holds up only exits. The worker keeps its lease, so nothing ended it.

**Mend.** A publish says whether starts may be late too, as they may after a pause. Otherwise a stalled worker flags only its own sandboxes, lists of `exited` ones, and `ListRuns`.
A sandbox that ends without having run is published as `accepted` while its result waits for the disk, so that no list lacks it.

**Test.** `TestAHungDiskMakesOnlyAListOfExitsStale` and `TestASandboxThatNeverRanIsPublishedWhileItsResultWaitsForTheDisk`.

**Cost.** A field in a publish. A list that is not `stale` can have sandboxes that are.

**Attacked by a non-author,** who broke it twice.

- E2B's list has no flag for one sandbox, and a worker answered `Inspect` until a result was on its disk. So with the fsyncs held, a sandbox was listed as running 9 s after its timeout, where the list had been refused.
  `Inspect` now says that it has ended (`TestASandboxWhoseResultWaitsForTheDiskIsNotLive`).
- Losses wait among a worker's [late exits](flood-queues-accepted-creates.md), so a list of `lost` sandboxes could lack them and not say `stale`. Such a worker now flags every list
  (`TestAWorkerThatIsBehindWithItsExitsAcceptsNothingAndSaysThatItIsStale`).
