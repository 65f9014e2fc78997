# A feed said `caught_up` without its stored results

**Found by** a model that tested the operator's tools: `feed_is_caught_up_and_empty_after_repair`.

**How it showed.** Just after a rebuild, reads ended `caught_up` with none of 300 stored results, and `ListRuns` gave part of its counts without `stale`.

**Cause.** Only lists asked whether the store was still being read.

**Fix.** Until it has been read, a feed has no end: a page with entries says that there is more, an empty one gets 503, and no poll counts as proof that there is nothing new. Counts say `stale`.

**Test.** `TestARebuiltCellGivesEachAnswerOnlyOnceItHasReadWhatThatRestsOn`.

**Cost.** A reader that has had everything so far gets 503 for as long as the store is read, which is about 4 minutes for each hour of a full-size cell. With `partial` it goes on in the other cells.

**What lost.** An empty page without `caught_up`. The API says that every empty page is caught up, and readers may rely on that.
