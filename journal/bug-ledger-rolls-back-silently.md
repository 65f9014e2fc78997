# A ledger that was rolled back went on in the same life

**How it showed.** IDs were given twice, sandboxes got others' results, and cursors skipped (`restored_ledger_rolls_back_silently`, `two_bad_disks_roll_back_silently`, `lone_ledger_rolls_back_silently`).

**Cause.** An old disk looks sound, and nothing outside the ledger knew how far its log had got.

**Mend.** The answer to each join and publish has a signed receipt, which the worker keeps on disk and shows again. Collectors get them too, and keep one in the store, for a cell whose workers are all new. A receipt names an entry by its number, and by the last process to have begun proposing by then.
A rollback restarts every replica, so the log that follows never matches a later receipt. A bare position would do only until the restored log had grown past it.
A replica that doubts a receipt logs it, and the state decides, so one that is merely behind stops nothing. The cell then gives 503 until an operator consents to a new life.
A replica that has just started answers no read until it has heard a worker, or for 2 s, so that the old state is not served meanwhile.
As a backstop each incarnation's first sequence number is random, so no ID is given twice even if no receipt comes.

**Test.** `state/rollback_test.go`, `TestARestoredLedgerStopsForAReceiptUntilAnOperatorConsents`, and *ledger-rolled-back*.

**Cost.** 48 bytes each way and one HMAC for each publish, and one write that is not synced. A busy collector writes one more small object every 3 s. A worker that comes back days after an unnoticed rollback stops its cell then.

**Left.** If the workers are away for longer than that, the ledger answers from its old state until one is back. If no receipt ever comes, because the store was restored too and so was every worker, a cursor can still skip.
