# A sandbox read `accepted` after a pause had answered `running`

**Found by** a model that tested the core: `running_then_accepted`.

**How it showed.** It took a short cut of the worker from its ledger.

**Cause.** A pause answered with the worker's state, and gave up waiting for the ledger after 1 s. A resume did not wait at all.

**Fix.** Both answer with no later state than the ledger has.

**Test.** `TestAPauseAnswersWithNoLaterStateThanItsLedgerHas`.

**Cost.** While the ledger is behind, the answer says `accepted`, or `unknown`, of a sandbox that is paused.
