# An outage of one object read as `result_lost`

**How it showed.** `outage_of_one_object_reads_result_lost`: a store gave 500 for one intact segment for 25 s, and a reader's cursor passed its results.

**Cause.** A feed could only wait at an entry, or call it lost. [To keep it from waiting for ever](bug-failing-object-stops-its-feed.md), a collector gave a verdict after 10 s.

**Mend.** A third answer: the store is failing this extent (`collector/failing.go`). The feed passes over the entry, and the cursor keeps it as a *gap*, which each later page tries again (`feed/cursor.go`).
A page that has nothing else gets 503, so no reader thinks that it has caught up. The verdict is then in no hurry. HTTP 500 stands for any failure of a server, and must last for 10 minutes.
Several damaged objects no longer stop a feed either, up to 32 entries.

**Test.** `feed/gap_test.go`, and `TestAServersErrorForOneObjectIsNotDamageUntilItHasOutlastedAReboot`.

**Cost.** A cursor grows by a few bytes for each gap, and each page asks once more for it. A feed's order can differ between readers. A result that SeaweedFS has really damaged is reported after 10 minutes,
unless an operator deletes the object. The results of its entry wait with it, and a reader that has nothing else to read gets 503 as in any outage of the store, so its patience may run out.

**Left: no fix is possible** (`long_outage_of_one_object_reads_result_lost`). Damage must be reported in some finite time, or its reader waits for ever. An outage of just that object which lasts
longer gives the same answers. A filesystem's I/O error keeps its 10 s, since it nearly always is a bad sector. The status follows if the object comes back, and a new reading of the feed has the result.
