# A rollback that nothing shows forgets sandboxes

This is as of 0.4.0. It was [mended later](../who-vouches-for-a-ledger.md).

**How it shows.** `rollback_that_nothing_shows_forgets_sandboxes`. A ledger's disks are restored from backups. No result has been stored since those were made, and the workers are gone.
The cell serves, and the sandboxes that started after the backup read `lost` but are not in their feed. Until 0.4.0 this was only a condition in limits.md.

**What was tried.** [Receipts](ledger-rolls-back-silently.md), which workers and the store keep, find a rollback as soon as any of them is newer than the backup.
[Eras](cursor-skips-after-rollback.md) keep a cursor from skipping, and random sequence numbers keep an ID from being given twice, even if none is.

**Why the rest has no mend.** Only the lost disks, of the ledger and of the workers, knew of those sandboxes. To be sure that the store knows of each would put it on the path of a create, which promise 9 forbids.
An idle collector could store receipts too, which would narrow the case. But it could then take one from a restored ledger, and stop the sound one later, as once happened.
If the store and the workers are restored too, the cell is bit for bit what it once was.

**What helps.** Never restore a ledger from backups. With empty disks, it asks for consent and [begins a new life](../../docs/operations.md#a-new-life).
