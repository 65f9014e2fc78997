# A drain exited with code 0 while its disk had the only copy of results

**How it showed.** `drain_exits_clean_with_only_copy_of_results`, finding 12 of the review of results: a worker with results in `spool-refused` drained with code 0, and the documented renaming did not ship them.

**Cause.** Nothing read that directory again, and a drain looked only at the spool.

**Mend.** After each join the spool takes back what it had set aside, and offers it again. A drain waits for that, and exits with code 1 and the directory's name if any is refused again.

**Test.** `TestRefusedResultsAreOfferedAgainAfterEachJoin`, and `TestADrainFailsWhileItsDiskHasARefusedResult`.

**Cost.** Results that will never count are shipped once for each join.

**A non-author** ran the reproduction with `--repair`, and all 20 results reached their feed.
