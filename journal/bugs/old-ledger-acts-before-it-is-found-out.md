# Old ledger disks did harm before the rollback was found

**How it showed.** A non-author ran random sequences of repairs, restarts and drains on real processes, with one or two cells and one, three or five replicas. That showed two bugs, which were made into scripts.

- A cell was rebuilt, and its first disks then came back. After the consent, 30 of 30 keys that had been live ran again, and their first IDs were in no feed.
- The ledgers were started from a backup 16 s before the workers and collectors. After the consent, 20 of 20 sandboxes that had exited read `lost`, and their feed said so.

Reading then found a third, which a script showed too. Workers were cut from a restored ledger, and its collector could not read the store's receipt for 4 s. When the latest disks had been put back,
that sound ledger stopped as rolled back.

**Cause.** Until something shows whether it has been rolled back, a ledger refuses reads. But it still acted.

- It let the rebuilt cell's workers join, since their receipts have another secret and mean nothing to it. They took its settled panel for the latest, and those without a seat freed their maps.
  They also reported their fenced sandboxes to it, and forgot them.
- It gave its verdict on the workers that it had not heard for 12 s. A new life believes what its own log has closed.
- It took commits. The collector then kept its receipts, and the workers deleted results whose segments the latest disks would take for garbage.

**Mend.** In `ledger/rollback.go`. A worker whose receipt this log has not signed joins only once the store has vouched for the log, or if the replica has seen the present life begin.
Until a worker or the store has vouched, it takes no commit, and gives no verdict on an incarnation from before the replica's start.

**Test.** `TestDisksFromBeforeARebuildAnswerNothingForAWorkerOfTheRebuiltCell`, which [used to demand the join](../replaced-tests.md), and both `TestARestartedLedger...UntilItKnowsThatItWasNotRolledBack`.
Each failed before the mend, and the three scripts pass with it. `TestARebuiltLedgerTakesTheWorkersOfItsEarlierDisks` shows that a rebuild is no slower.

**Cost.** A worker that was away during a rebuild waits for a collector and the store, if every replica has restarted since.
If a ledger restarts with none of its workers and no store, `KillRun` and commits now wait for one of them, as reads already did.

**A non-author** tried ordinary restarts on real processes. With no collector and one worker dead, all read `lost` in 0.2 s. With every worker replaced, they did 0.3 s after a collector came.
Workers that had missed a rebuild joined a restarted ledger in 0.4 s.
