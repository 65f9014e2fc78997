# A reused call number crashed a worker

**Found by** a model that tested the core, with `reused_call_number_crashes_worker`.

**How it showed.** A keyed command was sent with the call ID of a finished file write. The worker panicked, and all its sandboxes were lost.

**Cause.** A finished call skips its function, so the command was nil. Any other request under a used number was answered as done.

**Fix.** Each call keeps a digest of its request's type and content. A different request gets 409.

**Test.** `TestACallsNumberIsNotForAnotherRequest`, `TestARetriedChangeOfTheNetworkMayNameALaterVersion`.

**Cost.** One SHA-256 over each file that is written with a call ID.

**What failed.** The first digest had `SetNetwork`'s `if_version`, which a scheduler fills in for each attempt, so a retry got 409. A model that tested the fix found that, with `retried_set_network_is_refused`.
