# The ledger acknowledged a result that it had never counted

**How it showed.** `uncounted_result_is_acknowledged`. A result below its worker's settled mark, with no record, was dropped and acknowledged. The worker deleted it.

**Cause.** The ledger took the mark on the worker's word. Below it, no record means "counted and expired", which a spool's repeats need.

**Mend.** A publish counts the numbers below its mark that were voided. The ledger moves the mark only if those and its own records cover every number, and never moves it back.
Until then a missing sandbox reads `accepted`, and its result makes its record. The record of a result that its worker could not read back is now kept until its incarnation is forgotten, in case the result comes after all.

**Test.** `TestTheMarkPassesOnlyNumbersThatHaveARecordOrWereVoided`, and `TestAResultThatWasGivenUpStillCountsAfterItsStatusHasExpired`.

**Cost.** One number in each publish. Listing the voided numbers would have made a publish grow with a storm of retries.

`uncounted_result_is_acknowledged` passes as it was written. For a while it could not set its cell up, since a state no longer offered its own founding as a chore.

**Attacked** by a non-author, with [the same test](full-publish-drops-a-sandbox.md). Nothing broke. With both mends taken out it finds a result that is acknowledged and not counted.
One case is only suspected: an incarnation that is being forgotten, a week after it ended, loses its records over several entries if they are over 65,536. A result that came between those would be acknowledged, and not set aside.
