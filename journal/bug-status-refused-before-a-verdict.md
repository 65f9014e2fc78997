# A sound ledger refuses a status just before its verdict

**How it shows.** Seed 327 of the simulation's `TestPromisesHoldWhenAPanelIsCutOff`, at `b7eda95`, and `status_is_refused_just_before_a_verdict`. It is still open.
A worker is cut off, gets one publish through, and is cut off again. Its statuses are then refused from about 10 s later until the verdict. A scheduler's `Get` waits for that.

**Cause.** A publish renews in full if its worker has lately heard the ledger's clock (`sinceHeard`). But the age of its state counts from the publish that it echoes (`publishedAge`), which can be seconds older.
So the state is overdue before the worker has been silent for long enough. 0.3.0 has both rules too.

**What to try.** Count the age from the reading of the clock too. No mend has been tried: it must not trust a reading from before the ledger restarted, or [a held-up publish would read `running` again](bug-held-publish-reads-running.md).
