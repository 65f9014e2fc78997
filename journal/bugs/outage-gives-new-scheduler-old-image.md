# In a registry's outage, a scheduler that had just started got an older image

**How it showed.** It was found by reading, and then shown by the tests below. One collector had followed a push. Another, whose store was slow or down or whose clock was ahead, gave the image from before.

**Cause.** A collector went by its memory if the store took over 1.5 s. And the store had only the time of an image's first check, so a clock that was ahead outbid the next collector's.

**Mend.** If the registry does not answer, a collector waits for the store. If that fails too, it gives a retryable error, and schedulers that have an image go on with it.
Each check's time is written to the name's record.

**Test.** `TestInAnOutageACollectorWaitsForASlowStore`, `TestACollectorThatCanAskNobodyGivesNoImage` and `TestACollectorWhoseClockIsAheadDoesNotKeepItsOldImage`.

**Cost.** One small write to the store for each check. While both the registry and the store are down, a scheduler that has never used a tag gives 429 for it.

**Attacked by a non-author.** Only by reading, which found nothing.
