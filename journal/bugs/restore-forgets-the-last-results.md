# A restored ledger forgot results and sandboxes, and asked for no consent

**Found by** a model that tested the operator's tools: `restore_forgets_the_last_stored_results`, `restore_of_an_idle_backup_forgets_sandboxes`.

**How it showed.** The backup had no live worker. After the restore, 100 stored results read `expired`, and their feed was empty.

**Cause.** Only the store's receipt can show that such a backup is old. A timer of 3 s wrote it, and only after results.

**Fix.** Each commit is answered with a receipt. The collector stores it before it acknowledges anything. That goes for notes too. At first it did so only after a join, which [was not enough](cut-off-worker-vouches-for-a-backup.md). A collector also reads the store's receipt again whenever a replica is back, since another may have written it.

**Test.** `TestAResultIsAcknowledgedOnlyOnceItsReceiptIsStored`.

**Cost.** One small write for each segment. Sandboxes of the second before a new worker's first note can still be forgotten, if its disk is lost too.

**What lost.** To list the store for segments that the log lacks. A segment that was written and never committed looks the same.

**What failed.** At first no result was acknowledged until the old receipt had been read and the new one stored. A model that tested the fix found that one failing object then stopped them all (`unreadable_receipt_stops_results`). Each receipt is now [a new object](refused-or-late-receipt-hides-a-restore.md): `TestAnOldReceiptThatCanNeitherBeReadNorDeletedHoldsUpNoResult`.
