# While all of a ledger is down, a scheduler that has started meanwhile cannot ask the workers

**Open** if no replica is left running.

**Found by** a model that tested the core.

**How it shows.** With no quorum, fenced sandboxes never read `lost` through a scheduler that has restarted.

Trigger: all three ledger nodes are killed, and the scheduler restarts. Its worker stays up. The control does not restart it.

**Cause.** A scheduler learns where workers are only from digests, and a replica with no leader sends none.

**Fix, in part.** Such a scheduler asks any replica for the workers' addresses, which needs no quorum: `TestASchedulerThatStartsWithNoQuorumStillAsksTheWorkers`. An old address is harmless, since a worker speaks only for its own sandboxes.

**Why the rest stays.** A new scheduler has no disk, and knows only the ledgers' addresses. Workers do not know its address. With the only ledger wholly down, no message can pass between them. It answers 503, which is never wrong.

**Test.** [`no_quorum_new_scheduler_never_says_lost`](../../test/known/core/no_quorum_new_scheduler_never_says_lost.py), which is expected to fail.
