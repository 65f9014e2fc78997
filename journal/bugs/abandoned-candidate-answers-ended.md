# Calls in a lost sandbox were not told that it was lost

**Found by** a model that tested the core, with `lost_sandbox_answers_ended`, `no_quorum_lost_sandbox_says_retry`.

**How it showed.** A sandbox read `lost`, and its commands got 409, or 503 while the ledger had no quorum.

**Cause.** A worker remembered only the losses that it had published itself.

**Fix.** It also remembers abandoned candidates and fenced starts, and answers for a fenced sandbox as it does for that one's status.

**Test.** `TestACallInAnAbandonedCandidateSaysThatItWasLost`, `TestACallInAFencedSandboxSaysThatItWasLostOnceItsStatusDoes`.

**Cost.** None.
