# A backlog of news did not read `stale`

**How it showed.** `backlog_of_news_not_stale`. With no fault, a status was over 10 s old and did not say so.

**Cause.** The ledger dated a worker's state by its latest publish, whatever that had left out.

**Mend.** A publish says how long the oldest news that it left out has waited, and the ledger adds that to the age. A worker refuses creates while that is over 10 s.

**Test.** `TestAPublishSaysHowLongTheNewsThatItLeavesOutHasWaited`, `TestAStatusIsStaleIfItsWorkersNewsIsWaiting`, and `TestPromisesHoldWhenPublishesAreFull`.

**Cost.** A worker takes no more sandboxes than its publishes carry: about 1,000 changes a second, with the longest labels.

**What failed.** News was first dated from when a publish left it out. The simulation showed that it may have waited behind a bulk publish before that.

A non-author read the mend for other orders and restarts, and found no fault.
