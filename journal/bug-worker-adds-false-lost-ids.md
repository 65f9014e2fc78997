# A hostile worker reported others' sandboxes that never existed

**How it showed.** `worker_adds_false_lost_ids`. It could also choose the run of a sandbox that was lost before it was published.

**Cause.** Any worker can be a witness, and the ledger could not check a witness's report.

**Mend.** A worker joins with a random secret, and seals each claim with it: 8 bytes of an HMAC of the ID, the key, the spec's hash and the run. Witnesses keep the seal, and the ledger adopts nothing without it.
[Notes](bug-repair-changes-statuses.md) carry the secret through a repair.

**Test.** `TestAWitnessCannotMakeUpAnothersSandbox`. The simulation's workers seal their claims, so a path that dropped a seal would leave an ID out of its feed.

**Cost.** One HMAC for each create, and 8 bytes in each claim and for each key of a witness. A worker can still invent sandboxes of its own.
A new life takes reports unchecked for an incarnation whose notes it lacks or has yet to read, since refusing them would leave true IDs out of their feeds.

**Still open** (`worker_invents_ids`). Those two. A ledger is not told of creates, so to refuse a worker's own inventions each create would need a scheduler's signature, which was not tried.
A new life could put off reports until its notes are read, but that closes nothing while the worker can use its own IDs.

**A non-author** read each place that builds a binding, and found none that drops a seal that is needed.
