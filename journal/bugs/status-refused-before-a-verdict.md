# A sound ledger refuses a status just before its verdict

**How it shows.** Seed 327 of the simulation's `TestPromisesHoldWhenAPanelIsCutOff`, at `b7eda95`, and `status_is_refused_just_before_a_verdict`. It is still open.
A worker is cut off, gets one publish through, and is cut off again. Its statuses are then refused from about 10 s later until the verdict. A scheduler's `Get` waits for that.

**Cause.** A publish renews in full if its worker has lately heard the ledger's clock (`sinceHeard`). But the age of its state counts from the publish that it echoes (`publishedAge`), which can be seconds older.
So the state is overdue before the worker has been silent for long enough. 0.3.0 has both rules too.

**What failed.** A mend counted the age from the last entry of the log that the worker had heard of. A non-author undid it, for two reasons.

- It traded the refusal for a wrong answer. A worker that gets no answer fences 8.4 s after its last one, whatever it has heard of the clock. With one publish let through 6 to 9.5 s after that answer,
  its dead sandboxes read live until 16.4 to 19.4 s, where the promise is 15 s.
- So it passed the simulation only with a looser rule for silence. The rule is as it was.

**Why it is hard.** The ledger cannot tell whether its answer to that publish arrived. If it did, the sandboxes may live until after the 15 s, and must not read `lost`. If not, they are dead, and must not read `running`.
Only a refusal is right in both cases. To avoid it, such a publish would have to renew by less, which would fence workers that now survive a cut or a slow ledger.
