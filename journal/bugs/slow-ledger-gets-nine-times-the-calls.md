# A ledger that fell behind once lost its cell

**Found by** a model that tested a crowded host, with `short_pause_loses_a_busy_cell`.

**How it showed.** Three replicas with a quarter more CPU than they needed were paused for 4.5 s. Between 328 and 600 of 600 sandboxes were lost.

**Cause.** A worker with an unanswered publish made nine calls a second in place of one.

**Fix.** See [the calls for a lease](../calls-for-a-lease.md). The same script then lost none, in one run.

**Test.** `TestNoWorkerIsFencedWhenLedgersDisksStall`.

**Cost.** A worker whose ledger was already slow tries another replica up to 2 s later than it did.
