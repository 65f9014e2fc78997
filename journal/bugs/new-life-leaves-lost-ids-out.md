# Lost IDs reached no feed after a repair

**How it showed.** `accepted_loss_leaves_lost_ids_out_of_the_feed` and `new_life_loses_ids_of_other_cells_keys`: a reader waited for ever.

**Cause.** The cell's own witnesses had erased those IDs. Other cells' audited them only after the retention, and the ledger then called an unknown incarnation expired.

**Mend.** The ledger calls a forgotten incarnation's IDs orphans, and adopts them. A worker reports to a new life the sandboxes that its fence killed (`worker/losses.go`).
A witness asks every cell for its life each 10 s, and audits a cell's IDs again when that changes.

**Test.** `TestANewLifeCallsNothingLostUntilItHasAskedEveryone`, `TestACellsNewLifeHasItsSandboxesAuditedAgain`, and `TestPromisesOutliveACellsLives`.

**Cost.** One small read of each ledger by each witness every 10 s.

**A non-author** added `TestAWorkerTellsANewLifeOfTheSandboxesThatItsFenceKilled`, which fails without `worker/losses.go`. [Mended since](repair-changes-statuses.md): a loss whose key had expired before the repair does not return to its feed.
