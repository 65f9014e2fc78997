# A pause answered with the state `unknown`

**Found by** a model that tested the core: `pause_answers_state_unknown`.

**How it showed.** While a scheduler was cut from the ledger, `Pause` and `Resume` gave 200 with the state `unknown`, for a sandbox that had read `running`.

**Cause.** An earlier fix kept a pause from giving a later state than its ledger has. It took no answer within a second for the earliest state.

**Fix.** The scheduler then waits as long as for any read, and gives 503 if that fails too.

**Test.** `TestAPauseGivesNoStateThatItsLedgerHasNotGiven`.

**Cost.** A pause still takes effect at once with no ledger, but its call succeeds only once one answers.
