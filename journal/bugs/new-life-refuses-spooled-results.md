# A new life refused the results in workers' spools

**How it showed.** `new_life_refuses_spooled_results`: sandboxes that had read `exited` gave no result after either repair.

**Cause.** A commit counted only for an incarnation that the ledger knew.

**Mend.** For 7 days, a life that follows another records any incarnation that it did not give out, as ended and as the first named worker's (`recall` in `state/recovery.go`). It hears of one
from a join, a commit, a stored segment or a witness. Such an incarnation has no settled mark, so it keeps a bit for each result that was counted.

**Test.** `TestANewLifeCountsEachResultOfTheStoreAndTheSpoolsOnce`, and `TestPromisesOutliveACellsLives`, which no longer excuses a refused result.

**Cost.** A worker of this cell that has been taken over can name a forgotten incarnation before its owner does. The owner's results are then refused, and kept on its disk.

**A non-author** tried repairs in a row with results in the spools, the store or both, and found one way to lose a result: see [stored results](new-life-strands-stored-results.md).
