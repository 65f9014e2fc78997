# An old copy of a store, or a balancer, made results read `result_lost`

**How it showed.** `old_copy_of_store_reads_result_lost`. Reading found the same for a balancer that alternates between two stores.

**Cause.** A copy has the cell's ID, and lacks a segment just as a store does that has lost it. Behind a balancer, the read and the check of the ID could go to different stores.

**Mend.** Each segment and index file is followed by a mark, before its commit (`collector/written.go`). A store has lost a segment only if it has the mark, and lacks the segment 16 times at once.
Otherwise the reader waits, its feed goes on, and the log says how to give the results up. A store is first used, and used again after a failed check, only when 16 checks at once have passed.
One mark for each collector would be cheaper, but a copy that is a second old would pass it.

**Test.** `collector/written_test.go`.

**Cost.** One more small write and one check for each segment, and twice as many names to sweep. A store that loses a segment together with its mark gives 503 until an operator empties the ID's object.
A collector still writes to an old copy. Those results get 503 from the right store, until their objects are copied there.

**Left** (`balancer_takes_one_segment`). No request to S3 both writes an object and shows another, so a balancer can send a write and its read-back one way, and every check the other.
A store that strictly alternates is caught at the first write, unless other calls fall between. More checks would only lower the odds, at a cost to every segment.

A non-author read the ways to lose a mark with its segment. The feed goes on for 32 entries, the collector logs the remedy, and a run of the SDK raises after 30 minutes.

**A bug that this brought.** A segment that is deleted with its mark looks like one that an old copy never had, so it waits for an operator (`segment_lost_with_its_mark_is_never_reported`). The old bug, a wrong `result_lost`, was worse.
