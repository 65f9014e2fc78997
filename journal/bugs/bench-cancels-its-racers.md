# The bench cancelled its own creates, and blamed the cluster

**How it showed.** `workloads/stall.json` failed 5 runs of 13, four on `P5.answered` and one on `P3.retry-finds` and two other rules, each for one or two creates of 220,000. 0.3.0 had [done so once](../cost-of-the-mends.md#again-with-the-last-mends).
Each that was looked at was a repeat of a key, seconds after the stall, and the history said `unavailable`. Where the schedulers' errors were logged, none had given it.

**Cause.** The load generator keeps its goroutines between calls, each with a context of its own, and ended that context with the goroutine. After a stall it has too many, and lets some go.
But an offer's racer, and a sandbox's agent, outlive the call and use its context. So a racer that was slower than its offer was cancelled. The checker excuses errors for a few seconds after a fault, which hid most.

**Mend.** The context ends only with the load. No rule, limit or workload changed.

**Test.** `TestWhatACallLeavesRunningOutlivesItsCaller`.
With the mend, `stall.json` [passed 2 runs of 3](../cost-of-the-mends.md#with-the-last-mends) on a machine of its own, and 0.3.0 passed 3. None broke `P5.answered` or `P3.retry-finds`.
The failure was of the rule `runner`, on a starved machine, and its message was not kept. Three runs are too few to show that the bug is gone.

**Cost.** None to the system. The bench keeps a small context for each goroutine that it has let go.
