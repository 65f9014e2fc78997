# A worker that was cut off before a backup vouched for it

**Found by** the model that decided [who may vouch](../who-vouches-for-a-ledger.md), by reading. It had no script.

**How it showed.** A worker is cut off, and the ledger is backed up before its verdict. The backup is restored while the other workers are down. That worker joins, and the ledger serves with no consent until a collector shows it the store's receipt.

**Cause.** Any worker that was live in the log ended the doubt, though this one's last receipt is older than the backup.

**Fix.** A worker does not count if the log shows that another was heard for over 3 s after it.

**Test.** `TestAWorkerThatWasCutOffBeforeABackupCannotVouchForIt`.

**Cost.** If a whole ledger restarts and only such workers are left, it asks for consent.

## A cut in the last 3 s before the backup

Such a cut looks the same as the ledger's own death, so that worker still vouches. It also still ships, since it reaches the collectors.

**How it showed.** A model that fixed the ledger cut a worker off, made the backup 0.3 s later, let ten jobs end, and killed the collector and the ledger once their results were in the feed.
The restored ledger asked for no consent, and its feed had ten losses and no result. That took two tries, since a timer of 3 s could store a receipt in time.

**Fix.** A collector acknowledges a shipment only once the store has its commit's receipt. Shipments that wait together share one write, and the next segment does not wait for it.
The timer now only makes up for a failed write or a lost answer, and the ledger no longer tells collectors of joins.

**Test.** `TestAResultIsAcknowledgedOnlyOnceItsReceiptIsStored`.

**Cost.** Up to one more small write for each segment, and a worker's acknowledgement waits for one or two of those. Readers do not wait.

| what lost | why |
|---|---|
| Wait for every worker | A cell would stop whenever one is lost with its ledger's power. |
| Store the receipt only while some worker is silent | A cut shows only after a second. |
| Pass the receipt to the worker | It does nothing if another worker is the one that comes back. |

**What remains.** A restored ledger for which such a worker vouches serves until a collector has read the store. Crossed and failed writes of the receipt were [mended later](refused-or-late-receipt-hides-a-restore.md).
