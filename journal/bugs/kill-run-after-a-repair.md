# `KillRun` returned early after a repair

**How it showed.** `killrun_returns_early_after_rebuild`: it succeeded 0.2 s after a rebuild, and the run's programs lived for 8 s more.

**Cause.** It waited only for the incarnations that the ledger knew.

**Mend.** No cancellation counts as carried out in the first 10 s of a life that follows another. By then every earlier sandbox has been fenced.

**Test.** `TestARunIsNotKilledUntilTheLastLifeIsFenced`.

**Cost.** `KillRun` takes up to 10 s then.
