# A hostile worker kept `KillRun` waiting

**How it showed.** `worker_keeps_killrun_waiting`: it kept its lease, and never said that it had heard. It could also say for ever that it was still killing.

**Cause.** Only silence ended the wait for a worker.

**Mend.** The ledger stops renewing such a worker's lease, so its fence and its verdict end the wait. That is after about 12 s if its ordinary publishes ignore a cancellation, which an honest worker's cannot.
Otherwise it is after about 6 minutes (`timing.CancelWithin`). A worker can be killing only the runs that were cancelled since it joined, so it cannot pass the wait on to a new incarnation.
Merely ceasing to wait would be wrong, since the worker may be honest and its sandboxes alive.

**Test.** `TestNoWorkerKeepsACancellationWaitingForEver`.

**Cost.** An honest worker whose kernel stalls in a cancelled sandbox's start for that long loses all its sandboxes. `KillRun` used to wait for it for ever.

**A non-author** broke the first mend, which gave a worker 2 minutes. A worker kills one sandbox at a time while deaths take over 0.2 s, so 300 that took 0.4 s each, or far fewer hostile ones,
cost it its lease and every other run its sandboxes. So could bulk publishes that were slow, but within their own limit. A worker now kills all that are left after a minute, and the ledger's limit is the sum of the worker's own
(`TestARunWhoseSandboxesDieSlowlyIsKilledBeforeThatCostsTheLease`, `TestAWorkerKeepsItsLeaseThoughEveryStepOfACancellationIsAsSlowAsItMayBe`).
By reading, a shared fingerprint only lengthens the limit, and a pause or leap of the ledger's clock adds at most 2 s to a cancellation's age.
