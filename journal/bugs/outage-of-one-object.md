# An outage of one object read as `result_lost`

**How it showed.** `outage_of_one_object_reads_result_lost`: a store gave 500 for one intact segment for 25 s, and a reader's cursor passed its results.

**Cause.** A feed could only wait at an entry, or call it lost. [To keep it from waiting for ever](failing-object-stops-its-feed.md), a collector gave a verdict after 10 s.

**Mend.** A third answer: the store is failing this extent (`collector/failing.go`). The feed passes over the entry, and the cursor keeps it as a *gap*, which each later page tries again (`feed/cursor.go`).
A page that has nothing else gets 503, so no reader thinks that it has caught up. The verdict is then in no hurry. HTTP 500 stands for any failure of a server, and must last for 10 minutes.
Several damaged objects no longer stop a feed either, up to 32 entries.

**Test.** `feed/gap_test.go`, and `TestAServersErrorForOneObjectIsNotDamageUntilItHasOutlastedAReboot`.

**Cost.** A cursor grows by a few bytes for each gap, and each page asks once more for it. A feed's order can differ between readers. A result that SeaweedFS has really damaged is reported after 10 minutes,
unless an operator deletes the object. The results of its entry wait with it, and a reader that has nothing else to read gets 503 as in any outage of the store. Both clients wait that out ([the Go client](go-client-gives-up-on-failing-object.md)).

**A non-author broke it three ways.** Each test failed before its mend.

- One flipped bit failed a whole run, since the SDK gave up after 120 s. The 503 now has `object_failing`, and a run waits up to 30 minutes for a feed that says so (`test_a_run_outlasts_an_object_that_the_store_is_failing`).
  With a bit flipped in SeaweedFS, a trainer that resumed then had its five other results after 13 s, and the damaged job's second run after 639 s.
  A store that gives HTTP 500 for every read is waited for as long.
- Where 100 runs shared an object that takes 13 s to fail, only 24 of their feeds were told to go on within 40 s. Extents that were known to fail took the room for reads in the background, which the others needed to fail once.
  A server's failure now counts for the whole object, until a part of it is read (`TestEveryFeedGoesOnPastAnObjectThatManyRunsShare`).
- An object in S3 whose reads hang stopped its feed. It is now passed over, if the store answers otherwise (the same test).

Random failures with partitions, full cursors and pages read twice gave each result once.

**Left: no fix is possible** (`long_outage_of_one_object_reads_result_lost`). Damage must be reported in some finite time, or its reader waits for ever. An outage of just that object which lasts
longer gives the same answers. A filesystem's I/O error keeps its 10 s, since it nearly always is a bad sector, and `store_bad_sector_blocks_feed` wants its verdict within 30 s. The status follows if the object comes back, and a new reading of the feed has the result.

**Mended later:** [a file that hangs](hung-file-blocks-its-feed.md), and [a reader that comes after a collector has forgotten its verdict](rare-reader-never-hears-of-damage.md).

**A bug that the attack's mends brought.** Time for which an object had hung, or another part of it had failed, counted towards the 10 minutes, so an intact result could be given up at its first 500.
Only an extent's own errors count now (`TestOnlyAnExtentsOwnServerErrorsCountTowardsDamage`).

**The first reader of a bad sector waited 8 s**, and then got a 503 that did not say `object_failing`, so its feed stood still meanwhile. Only readers who came after the failure was noted had been told at once.
Now the first is too (`TestTheFirstReaderOfABadSectorIsToldAtOnce`). So one I/O error that does not recur now costs its reader a retry.
