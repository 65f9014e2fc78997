# A full publish left out a sandbox that its mark had passed

**How it showed.** `full_publish_destroys_results`, `full_publish_drops_a_sandbox`, `full_publish_loses_results` and `burst_destroys_results_with_no_fault`.
After a cut of 4.5 s, or in a burst with no fault, some sandboxes read 410 and their recorded results reached no feed.

**Cause.** An exit replaced its sandbox's start in the worker's queue, and the worker forgot that the start had been sent. Exits are a few bytes larger,
so a full publish now left the last ones out. The settled mark had passed them already. If the first publish never arrived, the ledger took them to have expired.

**Mend.** A sandbox that any publish has had is pinned, and is in every publish with changes until one is acknowledged. The ledger [checks the mark](uncounted-result-is-acknowledged.md) too.

**Test.** `TestAFullPublishLeavesOutNoSandboxThatItsMarkHasPassed`, the simulation's `TestPromisesHoldWhenPublishesAreFull`, and the scenario *long-labels-short-cuts*. All three fail with both mends taken out.

**Cost.** A full publish can grow by a few bytes a change.

**What failed.** The scenario's first two forms, with a steady load, passed on the old code. It needs a burst, so that a publish fills while its sandboxes still run.

`full_publish_loses_results` passes as it was written. For a while it could not set its cell up, since a state no longer offered its own founding as a chore.

**Attacked** by a non-author, with `TestInAnyOrderOfPublishesEachResultCountsOnceAndTheMarkGoesOn`. It drops, repeats, defers and reorders small, bulk and bare publishes, among abandoned candidates, adoptions, expiry and restarts. 6,000 seeds broke nothing. Without the pin the mark stops, and the test fails.
