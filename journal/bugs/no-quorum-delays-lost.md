# Without a quorum, nothing reads `lost` (partly open)

**How it shows.** `no_quorum_delays_lost`. With two of a cell's three ledger nodes down, its workers kill their sandboxes within 10 s. After 15 s those sandboxes get 503, where promise 6 says `lost`.
Until 0.4.0 this was only a condition in limits.md.

**Cause.** `lost` is a verdict in the ledger's log, and a minority can write none.

**Why no mend is safe.** A scheduler, or a lone replica, cannot tell two dead replicas from two that it is cut off from. In the second case they are still renewing the leases, and the sandboxes are running.
To say `lost` would be a wrong answer, which a later read would take back. A ledger that has restarted waits for the same reason: it [does not know for how long it was down](../reads-after-a-restart.md).

**What helps.** Five replicas survive the loss of two. No read says `running` meanwhile.

**Later.** A scheduler whose ledger fails asks the sandboxes' workers, for at most a second. A worker names those that its fence killed with no result, once it has heard no answer for 15 s.
Any sooner, and a ledger that another scheduler reaches could still say `running`. With the worker out of reach too, a scheduler sees what it would if it were cut off itself, so that stays 503.
