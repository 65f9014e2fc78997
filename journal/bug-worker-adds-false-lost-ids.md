# A hostile worker reported others' sandboxes that never existed

**How it showed.** `worker_adds_false_lost_ids`. It could also choose the run of a sandbox that was lost before it was published.

**Cause.** Any worker can be a witness, and the ledger could not check a witness's report.

**Mend.** A worker joins with a random secret, and seals each claim with it: 8 bytes of an HMAC of the ID, the key, the spec's hash and the run. Witnesses keep the seal, and the ledger adopts nothing without it.
[Notes](bug-repair-changes-statuses.md) carry the secret through a repair.

**Test.** `TestAWitnessCannotMakeUpAnothersSandbox`. The simulation's workers seal their claims, so a path that dropped a seal would leave an ID out of its feed.

**Cost.** One HMAC for each create, and 8 bytes in each claim and for each key of a witness. A worker can still invent sandboxes of its own.

**A later mend.** A new life took reports unchecked until it had read its notes, so a worker could call another's sandbox lost. It now puts those reports off, and their senders make them again
(`TestNobodyCanMakeUpAnothersLossBeforeTheNotesAreRead`, `TestAWorkerIsToldToReportItsLossesAgainUntilTheNotesAreRead`).
It does so for 80 s at most. Witnesses are seated at 90 s, and a key that only its worker knows would run again if they had not heard of it.

**Still open** (`worker_invents_ids`). After those 80 s, or if no notes name an incarnation, a false report is the same as a true one, and refusing both would leave true IDs out of their feeds.
A worker can also invent IDs of its own. A ledger is not told of creates, so a scheduler would have to sign each one, with a secret that outlives repairs.
A scheduler does not know the ID when it signs, so a worker could use one signature for any number of IDs, unless the ledger also kept an index of every key. That was weighed, and not built.

**A non-author** read each place that builds a binding, and found none that drops a seal that is needed.
Another followed each report that is put off, and found that workers, witnesses and ledgers all make theirs again.
