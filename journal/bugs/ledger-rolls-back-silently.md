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

**Left.** Rollbacks that no receipt showed were [mended later](cursor-skips-after-rollback.md).

**Attacked by a non-author, and broken twice.**

- Putting the latest disks back, as docs/operations.md says, left the sound cell stopped as rolled back (`latest_disks_read_as_rolled_back`). A collector that had restarted took a receipt from the restored ledger
  before the rollback was found, and showed it to the real one. A collector now keeps no receipt until it has committed a segment (`TestACollectorThatHasCommittedNothingKeepsNoReceipt`).
- Disks that were missing at a rebuild came back and served, and results that had been stored since left their feeds with no error (`ledger_from_before_a_rebuild_rolls_back_silently`). A rebuilt ledger signs with another secret.
  Now a collector marks each founding in the store before it writes a segment for it, and tells the ledger of all the marks. The first list is logged, and one with a new mark stops the cell for the same consent
  (`TestALedgerFromBeforeARebuildStopsUntilAnOperatorConsents`, `TestAFoundingIsMarkedInTheStoreAndToldOfTheOthers`). It costs one listing when a collector starts.

Reading found no way for a lagging replica, a checkpoint or an accepted loss to stop a sound cell.

**The founding marks were attacked by a non-author, and broken twice.**

- A cell was rebuilt, went back to its first disks with a consent, and then got the rebuilt ones again. Those knew both marks, and served. A ledger that goes on after a rollback now has a new mark
  (`TestDisksThatWereGivenUpForEarlierOnesStopToo`). It costs one more object for each such repair.
- Disks from before a rebuild answered reads as soon as any worker was heard, and before the marks had been listed. Only a worker whose receipt or incarnation is this log's own now counts
  (`TestDisksFromBeforeARebuildAnswerNothingForAWorkerOfTheRebuiltCell`).
