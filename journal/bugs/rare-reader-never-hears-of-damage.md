# A reader that came seldom never heard of damage

**How it showed.** `rare_reader_never_hears_of_damage`. A reader that asked once a minute got 503 for a bad sector each time. By reading, one that asked less often than every 5 minutes never got a verdict on HTTP 500.

**Cause.** A verdict takes longer than a reader waits, and was kept for 20 s. A failure was forgotten after 5 minutes.

**Mend.** A collector keeps which records it gave up, for a day or until a reader has been told (`collector/failing.go`). The object may have been put back meanwhile, so it checks the verdict while the reader waits (`recheck`):
a damaged record must still fail or stand still, the others must be read, and the store must give other objects and take a write. Otherwise it judges afresh.
Each earlier spell of HTTP 500 counts as one of the 10 minutes, so two short outages make no verdict.

**Test.** `TestAReaderThatComesSeldomHearsOfDamage`, also with errors that take 13 s, and `TestAnOldVerdictIsNotRepeatedOnceSomethingHasChanged`.

**Cost.** A few hundred bytes for a day, for each extent that fails. The read that checks a verdict can wait for 5 s. A store that is too slow for that still gives such a reader 503.

**A non-author broke it two ways.** Each called an intact result `result_lost`, up to a day after its object had come back.

- A read that took over 2 s counted as failing. That now counts only for records whose errors had taken as long (`TestAnOldVerdictIsNotRepeatedOfARecordThatIsBackAndSlow`).
- Only the first damaged record was checked. Now all are, or the first 8 if they fail slowly (`TestAnOldVerdictIsCheckedForEachOfItsRecords`).

An object that failed slowly for long enough to be given up, and was then back but still that slow, got its old verdict for a day. No reader can wait for such an error.
So while such a verdict is untold, the collector tries the object once a minute, and drops its verdicts when it no longer fails (`TestAnOldVerdictIsNotRepeatedOfARecordThatFailedSlowlyAndIsBackAsSlow`).
A reader in that last minute meets [a long outage of one object](outage-of-one-object.md).

**Another broke the first of those mends.** It timed all of an extent's errors together, so 80 records that each failed in 0.7 s passed for slow ones. Once their object was back, and took 3 s, they again read `result_lost`.
Each error is now timed by itself (`TestManyRecordsThatEachFailQuicklyDoNotPassForSlowOnes`).

The second mend brought the bug back for a file with 8 records or more that fail slowly. Their checks hung, and 8 hung reads stop all others of that object, so the sound records could not be read in time.
Now 7 are checked, if all together took 2 s to fail (`TestAReaderThatComesSeldomHearsOfManyRecordsThatFailSlowly`).

**A third** tried 504 cases: 1 to 80 damaged records, errors that take 0 to 13 s, and an object that then stays damaged, comes back, or comes half back. The reader always got an answer.
But if the first 7 records stayed damaged, later ones that were back read `result_lost`. The 7 are now spread from the first to the last (`TestAnOldVerdictIsNotRepeatedOfAStretchOfRecordsThatIsBack`).
A few that come back between two of those still get the old verdict. To check all would outlast the reader, which is the first bug again.
