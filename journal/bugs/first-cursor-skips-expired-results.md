# A first cursor skipped a cell's expired results

**How it showed.** `first_cursor_skips_expired_results`. The first page left a slow cell out. After the retention its cursor gave neither that cell's results nor an error.

**Cause.** A cursor with no position in a cell was taken for no cursor.

**Mend.** Such a cursor has the time of its first page. A cell remembers whose entries its last 32 expiries dropped, and gives 410 if the run's may have gone since.
For older cursors, and for an expiry of over 4,096 runs, any expiry counts.

**Test.** `TestAReaderThatHasYetToReadACellIsToldIfItsRunsEntriesExpired`, and `TestACursorSaysSinceWhenACellHasGoneUnread`.

**Cost.** Six bytes in a cursor for each unread cell. The time is a scheduler's wall clock, and 1 s of skew between schedulers is allowed for.
