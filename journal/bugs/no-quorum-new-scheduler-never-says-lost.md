# While all of a ledger is down, a scheduler that has started meanwhile cannot ask the workers

**Open.** No fix has landed.

**Found by** a model that tested the core.

**How it shows.** With no quorum, fenced sandboxes never read `lost` through a scheduler that has restarted.

Trigger: all three ledger nodes are killed, and the scheduler restarts. Its worker stays up. The control does not restart it.

**Test.** [`no_quorum_new_scheduler_never_says_lost`](../../test/known/core/no_quorum_new_scheduler_never_says_lost.py), which is expected to fail.
