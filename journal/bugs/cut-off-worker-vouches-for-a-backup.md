# A worker that was cut off before a backup vouched for it

**Found by** the model that decided [who may vouch](../who-vouches-for-a-ledger.md), by reading. It had no script.

**How it showed.** A worker is cut off, and the ledger is backed up before its verdict. The backup is restored while the other workers are down. That worker joins, and the ledger serves with no consent until a collector shows it the store's receipt.

**Cause.** Any worker that was live in the log ended the doubt, though this one's last receipt is older than the backup.

**Fix.** A worker does not count if the log shows that another was heard for over 3 s after it.

**Test.** `TestAWorkerThatWasCutOffBeforeABackupCannotVouchForIt`.

**Cost.** If a whole ledger restarts and only such workers are left, it asks for consent.

**What remains.** A cut that began in the last 3 s before the backup looks the same as the ledger's own death. To wait for every worker would stop a cell whenever one is lost with its ledger's power.
