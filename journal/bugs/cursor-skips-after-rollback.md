# A cursor skipped results after a rollback that no receipt showed

**How it showed.** `rollback_that_nothing_shows_skips_results`: the ledger, the store and the workers were all restored from one backup, and a cursor passed over new results.
A restored ledger also answered from its old state after 2 s, or once a new worker had joined, and never found a backup from before two accepted losses.

**Cause.** A cursor named only its cell's life, which a rollback does not change. A receipt named only its life and the one before.

**Mend.**

- The feed is divided into eras, and a new one begins after each start of a ledger process (`state/eras.go`). A cursor names its era. One from a lost history is beyond that era's end, or names
  an era that never was, and gets 400. Eras are dropped with their results, so no number of restarts ends a good cursor. A cursor is not signed, so it does not stop the cell.
- A receipt has its life's rank, which grows with each repair. So it shows a rollback across any number of them.
- A replica that has started answers no read until it has heard a worker from before that start, or a collector has shown the store's receipt (`whyHistoryIsInDoubt`).

**Test.** `TestACursorFromALostHistoryIsRefusedThoughNoReceiptShowsIt`, `TestACursorOutlivesAnyNumberOfRestartsUntilItExpires`, `TestAReceiptShowsARollbackToBeforeAnyNumberOfRepairs`
and `TestARestartedLedgerLetsItsWorkersOrItsStoreSpeakBeforeItAnswers`.

**Cost.** Four bytes for each cell in a cursor, and one more call to the ledger for each reader when an era begins. A ledger that restarts with no worker and no store gives 503 until one is back.

**What no mend can do.** If every disk is restored together, the cell is bit for bit what it was. It serves that state, and only a client's cursor can tell.

**A non-author tried** four readers of real processes, one of them 9 s behind, through twelve kills and pauses of a replica, of the leader and of the whole ledger. None got 400, and each read all 507 results once.
With no collector, a whole ledger that restarted answered lists within a second.
