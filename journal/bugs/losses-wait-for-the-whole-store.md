# After a repair, losses and lists waited for the whole store

**How it showed.** `losses_wait_for_the_whole_store`. A day of a full-size cell takes [about 90 minutes](repair-fills-ledger.md) to index again.
Until then lists and lost sandboxes got 503, and a loss that only witnesses knew of was in no feed.

**Cause.** A new life called nothing lost while any unread segment might have its result.

**Mend.** A segment that was born over `--retention` and 10 minutes before its life's last has only sandboxes that had expired, and the notes say so.
A collector now tells the ledger when it has read the notes and all later segments. The ledger then closes each incarnation that has notes, and answers lists.
Those say `stale` until the whole store has been read, or a trainer that resumes would take its feed for complete. An incarnation with no notes still waits.

**Test.** `TestALossDoesNotWaitForOldSegments` and `TestALedgerIsToldWhenTheRecentSegmentsHaveAllBeenRead`.
The known issue's test never told the ledger that the recent segments had been read, since there was no way to. The new one does.
A real cell was also rebuilt with one old segment that could not be opened. Its sandboxes read `lost` and were listed after 12 s. Without the mend they still got 503 after 28 s.

**Cost.** None that is known. The wait is now that for a day's notes and 25 minutes of results. It was not timed at full size.

**A non-author** broke it. A ledger that has no quorum expires nothing, but its clock runs on, and collectors go on writing segments that they cannot commit.
After 25 minutes of that, or of a store's outage, the last segments before it looked old. A repair then put their sandboxes in the feed as `lost`, and an exit that had not been noted read `lost` for good.
Collectors now count back only the time in which notes were being written (`TestAnOutageDoesNotMakeTheSegmentsBeforeItOld`).
A rebuild with a shorter `--retention` did the same. Notes now name the retention, and such a life waits for the whole store (`TestALifeWithAShorterRetentionThanTheLastWaitsForOldSegments`).
