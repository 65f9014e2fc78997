# A trainer that restarted could not create while the store was down

**How it showed.** `sdk_reopened_run_cannot_create_without_store`.

**Cause.** Keyed jobs waited for the feed, in case their keys had expired.

**Mend.** The ledger notes when each run began, and `ListRuns` says for how long all its keys are still kept. If the feed has not been read in 9 s, creates go on for a third of that time. A run that is older than the retention still waits, since creating without its feed could run a job twice.

**Test.** `test_a_run_that_is_opened_again_creates_while_its_feed_cannot_be_read`.

**Cost.** One number for each run in the ledger.
