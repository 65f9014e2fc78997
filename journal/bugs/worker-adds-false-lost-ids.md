# A hostile worker reported others' sandboxes that never existed

**How it showed.** `worker_adds_false_lost_ids`. It could also choose the run of a sandbox that was lost before it was published.

**Cause.** Any worker can be a witness, and the ledger could not check a witness's report.

**Mend.** A worker joins with a random secret, and seals each claim with it: 8 bytes of an HMAC of the ID, the key, the spec's hash and the run. Witnesses keep the seal, and the ledger adopts nothing without it.
[Notes](repair-changes-statuses.md) carry the secret through a repair.

**Test.** `TestAWitnessCannotMakeUpAnothersSandbox`. The simulation's workers seal their claims, so a path that dropped a seal would leave an ID out of its feed.

**Cost.** One HMAC for each create, and 8 bytes in each claim and for each key of a witness. A worker can still invent sandboxes of its own.

**A later mend.** A new life took reports unchecked until it had read its notes, so a worker could call another's sandbox lost. It now puts those reports off, and their senders make them again
(`TestNobodyCanMakeUpAnothersLossBeforeTheNotesAreRead`, `TestAWorkerIsToldToReportItsLossesAgainUntilTheNotesAreRead`).
It does so for 80 s at most. Witnesses are seated at 90 s, and a key that only its worker knows would run again if they had not heard of it.

**Still open** (`worker_invents_ids`). After those 80 s, or if no notes name an incarnation, a false report is the same as a true one, and refusing both would leave true IDs out of their feeds.
A worker can also invent IDs of its own. A ledger is not told of creates, so a scheduler would have to sign each one, with a secret that outlives repairs.
A scheduler does not know the ID when it signs, so a worker could use one signature for any number of IDs, unless the ledger also kept an index of every key. 
**The ledger's half of that was then built, and not kept.** A change had a ticket: an HMAC, by the schedulers' `tag-secret`, of the incarnation, the run, the key and the spec's hash.
The ledger made no record without one, and only one record for a key in an incarnation. The known issue's test passed, and a ticket could not be used twice. Two more cases, on the ledger's state, showed why it is no mend:

- **It lost honest results, with no attacker.** A sandbox that exited under a ticket of another `tag-secret` read `accepted`, and reached no feed. The ledger cannot tell that ticket from a forged one, and its worker has started the sandbox by then.
  Today a new secret costs only some repeated jobs. It would have to be on every ledger too, with each earlier secret, for as long as any spool or witness might hold a ticket.
- **The attacker still added IDs.** A worker refused an offer and kept its ticket. The create went to another worker, and the feed had both. A worker can attract offers by declaring room, and gets a ticket with each.
  To the ledger that is the same as an honest worker whose answer to the scheduler was lost, and whose ID must reach the feed. Only witnesses know which one won the key, and [any worker can be one](hostile-witnesses.md).

The Python SDK is not misled meanwhile: it closes a job only with the ID that its create was answered with, or by a sealed tag.

**A non-author** read each place that builds a binding, and found none that drops a seal that is needed.
Another followed each report that is put off, and found that workers, witnesses and ledgers all make theirs again.
