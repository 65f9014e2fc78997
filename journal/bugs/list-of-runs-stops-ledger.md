# A long list of runs stopped the ledger

**How it showed.** `worker_wedges_ledger_by_killing_runs`.

**Cause.** While a `KillRun` waited, the ledger put every worker's list of runs into one map, five times a second. Nothing bounded the lists.

**Mend.** The map is kept up to date as publishes are applied. A list of over 1,024 runs is not taken: its worker counts as not having heard of the latest cancellations.

**Test.** `TestAListOfRunsThatIsTooLongIsNotKeptAndHoldsCancellationsUp`, and an attack in `internal/lab/hostile`.

**Cost.** While one worker is killing over 1,024 runs, every `KillRun` waits for it.

A non-author read the mend for other orders and restarts, and found no fault.
