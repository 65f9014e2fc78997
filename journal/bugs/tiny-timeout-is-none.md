# A timeout below a nanosecond was no timeout

**Found by** a model that tested verdicts.

**How it showed.** A command with a `timeout_s` of 1e-10 ran without one.

**Cause.** It was rounded to 0, which means no limit.

**Fix.** A positive number of seconds is at least a nanosecond.

**Test.** `TestATinyLimitIsStillALimit`.

**Cost.** None.
