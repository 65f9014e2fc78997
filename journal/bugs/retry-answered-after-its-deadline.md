# A retried create was answered after its deadline

**Found by** a model that tested the core, with `retry_is_answered_after_its_deadline`.

**How it showed.** With its ledger and its worker paused, a retry took 6.9 s.

**Cause.** The look-up of its sandbox's state had a second of its own.

**Fix.** That look-up ends at the create's deadline.

**Test.** `TestARetryWaitsForNoLedgerBeyondItsDeadline`.

**Cost.** Such a retry may get 503 where it would have got a late answer.
