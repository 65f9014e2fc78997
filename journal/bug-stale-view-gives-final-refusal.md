# A scheduler with a stale view gave a final 400

**How it showed.** `cut_off_scheduler_gives_a_final_400`: a scheduler that was cut from the ledger gave 400 to a create that a new worker could run, and 404 to a drain of that worker.

**Cause.** It asked only whether it had ever heard from each cell.

**Mend.** Both get 503 while any cell's digest is older than `SilentAfter`.

**Test.** `TestAStaleViewGivesNoFinalRefusal`.

**Cost.** While a cell is down, a create that fits nowhere is retried.

**What is left.** A healthy view is still up to a second behind a join, and one that has just been cut off up to 2.5 s.
