# Intact results after a damaged one were lost at the second restart

**How it showed.** `salvaged_results_are_lost_at_next_restart`: one flipped bit, and a restart on a full disk, lost about 190 intact results.

**Cause.** The log ended at a hole in its last write, and the spool appended the records after it again. Until that write they were only in memory, and their file could be gone.

**Mend.** A spool opens its log with `wal.OpenQueue`, which keeps every intact record where it is. Nothing has to be written. The refused results' log does the same.

**Test.** `TestAQueueKeepsIntactRecordsThroughRestartsOnAFullDisk`.

**Cost.** A spool whose last write was torn in the middle is logged as damaged.
