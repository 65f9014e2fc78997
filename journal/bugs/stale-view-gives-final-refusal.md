# A scheduler with a stale view gave a final 400

**How it showed.** `cut_off_scheduler_gives_a_final_400`: a scheduler that was cut from the ledger gave 400 to a create that a new worker could run, and 404 to a drain of that worker.

**Cause.** It asked only whether it had ever heard from each cell.

**Mend.** Both get 503 while any cell's digest is older than `SilentAfter`.

**Test.** `TestAStaleViewGivesNoFinalRefusal`.

**Cost.** While a cell is down, a create that fits nowhere is retried.

**The rest, mended later.** A healthy view was still up to a second behind a join, and one that had just been cut off up to 2.5 s. So before either final answer, a scheduler now reads from every cell's ledger how many
workers have joined, waits up to 2.5 s for its view to have them, and looks again. If it cannot, the answer is 503. `TestNoWorkerIsSaidToBeMissingUntilTheLedgerAgrees` shows it.
That costs one read of each ledger for a call that has such a create, which is answered after the call's others.
