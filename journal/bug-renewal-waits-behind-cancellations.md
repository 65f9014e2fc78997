# On a slow link, a renewal's answer waited behind cancelled runs

**How it showed.** `big_answer_fences_on_slow_link`. 4,000 `KillRun` calls fenced a worker that had none of the runs.

**Cause.** The answer listed every cancellation that the worker had yet to hear of.

**Mend.** It lists up to 2 KiB. If there is more it lists none, and the worker fetches them with [bulk publishes](bug-renewal-waits-behind-changes.md), 256 KiB at a time.
A `KillRun` that fails counts on workers hearing of it within a lease, so a worker that is further behind than that accepts no sandbox.

**Test.** `TestManyCancellationsComeInBulkAndEachOnce`.

**Cost.** In a storm of them, `KillRun` takes one more round trip.
