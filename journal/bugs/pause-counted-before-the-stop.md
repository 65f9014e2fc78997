# The bench counted a pause before the node had stopped

**Found by** a model that traced failures of CI.

**How it showed.** In worker-restarted a worker accepted 17 to 52 ms after its SIGSTOP, which broke `P1.accepted-first`.

**Cause.** `kill` returns before any thread has stopped.

**Fix.** `process/stop` waits until no thread runs. `Node.Pause`, the S3 server's pause and the end-to-end tests' helpers use it, and the SDK's test cluster waits likewise.

**Tests.** `TestAProcessHasStoppedWhenTheCallReturns`.

**Cost.** About a millisecond for each pause.

**Not chosen.** `waitid` works only for a child, and would wait for good on a thread that a hung disk holds.
