# An old copy of a store, or a balancer, made results read `result_lost`

**How it showed.** `old_copy_of_store_reads_result_lost`. Reading found the same for a balancer that alternates between two stores.

**Cause.** A copy has the cell's ID, and lacks a segment just as a store does that has lost it. Behind a balancer, the read and the check of the ID could go to different stores.

**Mend.** Each segment and index file is followed by a mark, before its commit (`collector/written.go`). A store has lost a segment only if it has the mark, and lacks the segment 16 times at once.
Otherwise the reader waits, its feed goes on, and the log says how to give the results up. A store is first used, and used again after a failed check, only when 16 checks at once have passed.
One mark for each collector would be cheaper, but a copy that is a second old would pass it.

**Test.** `collector/written_test.go`.

**Cost.** One more small write and one check for each segment, and twice as many names to sweep. A store that loses a segment together with its mark gives 503 until an operator empties the ID's object.
Collectors still wrote to an old copy, until [a later fix](results-are-confirmed-into-an-old-copy.md).

**A balancer went on taking segments.** One that sent a fifth of the calls astray, at random, got a segment confirmed in the second store again and again. A read-back that found nothing was simply repeated, and nothing was learnt from it.
Now it fails its write, and for an hour each write is read back 16 times at once (`TestABalancerThatHasShownItselfGetsNoSegmentConfirmed`). That costs nothing until then.

**Left** (`balancer_takes_one_segment`). Until that first sign, a balancer can send a write and its read-back one way, and every check the other. One that routes by an object's name gives no sign.
More checks only lower the odds. A proof needs one answer that shows both the segment and the cell's ID, and a listing that starts at the segment's name was tried for that.
On SeaweedFS it showed both in 1 ms for the newest segment. But a rebuilt cell's clock starts again, so its earlier segments sort between the two: with 3,000 of them a page took 54 ms, and did not reach the ID.
A store that ignores the start of a listing would send its whole folder for each segment. So it was not kept. Names that begin with the cell's life would let it work, and are a change of format.

A non-author read the ways to lose a mark with its segment. The feed goes on for 32 entries, the collector logs the remedy, and a run of the SDK raises after 30 minutes.

**A bug that this brought.** A segment that is deleted with its mark looks like one that an old copy never had, so it waits for an operator (`segment_lost_with_its_mark_is_never_reported`). The old bug, a wrong `result_lost`, was worse.

**No mend is possible for that.** A store that has lost its newest segment with the mark has exactly the objects of a copy that was made just before them. One must read `result_lost` and the other must not. More marks only add to what must be lost together.
For older segments, a later mark was tried as evidence. But collectors write to an old copy too, so that called intact results lost (`TestAnOldCopyOfTheStoreLosesNothingUntilAnOperatorSaysSo`).
A counter that is overwritten would do the same in any copy of a store that is in use, which can take it after it has listed the segments.
The limit of 32 gaps stays too. A page with no result has no cursor, so to pass a longer stretch each page would have to try all of it, on a store that is already failing.
