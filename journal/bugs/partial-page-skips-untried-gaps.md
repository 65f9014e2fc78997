# A partial page said `caught_up` though it owed results

**Found by** a model that tested the core, by reading. It was shown in a unit test, and not on a cluster.

**How it showed.** A cursor has 64 gaps in one cell, and another in a second. The first cell's ledger stops answering. A read with `partial` then gave an empty page that was `caught_up` for the second cell.

**Cause.** A page tries at most 32 gaps. One that left some untried failed with the store's error for the others, but here there was none.

**Fix.** Such a page gets 503 in any case. It goes on once the first cell counts as absent, since its gaps then take no tries.

**Test.** `TestAPartialPageThatLeavesAGapUntriedIsNotCaughtUp`.

**Cost.** None.
