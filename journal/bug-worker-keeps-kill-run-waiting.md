# A hostile worker kept `KillRun` waiting

**How it showed.** `worker_keeps_killrun_waiting`: it kept its lease, and never said that it had heard. It could also say for ever that it was still killing.

**Cause.** Only silence ended the wait for a worker.

**Mend.** The ledger stops renewing such a worker's lease, so its fence and its verdict end the wait. That is after about 12 s if its ordinary publishes ignore a cancellation, which an honest worker's cannot.
Otherwise it is after 2 minutes. A worker can be killing only the runs that were cancelled since it joined, so it cannot pass the wait on to a new incarnation.
Merely ceasing to wait would be wrong, since the worker may be honest and its sandboxes alive.

**Test.** `TestNoWorkerKeepsACancellationWaitingForEver`.

**Cost.** An honest worker that cannot kill a cancelled sandbox in 2 minutes loses all its sandboxes. `KillRun` used to wait for it for ever.
