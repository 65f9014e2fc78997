# With credentials, an outage of the ledger kept snapshots from being stored

**Found by** a model that tested the fixes to the store. Its script is `ledger_outage_loses_a_snapshot`. It was never released.

**How it showed.** A snapshot that was taken as the ledger went down stayed pending, though its worker, collector and store were up. It could then be lost with its worker's lease.

**Cause.** A collector asked the ledger [whose sandbox it was](worker-replaces-others-images.md) for each snapshot.

**Fix.** Each replica tells collectors the names of the live workers, within a second of any join. A collector asks only about an incarnation that it has not heard of.
Remembering past answers would not have covered a worker's first snapshot. Trusting workers during an outage would have opened the hole again.

**Test.** `TestCredentials`, in "a snapshot needs no ledger to be taken from its own worker alone".

**Cost.** About 20 bytes for each worker, from each replica to each collector, in any second that has a join.
