# The disks of one repair came back after another, and nothing showed it

**How it showed.** By reading, and then on real processes. A loss was accepted, and later a second, from a disk that was older than the first. When the first repair's disks were then put back,
the cell took no key in 120 s, though every `loss-found` would have been renamed.

**Cause.** A [receipt](ledger-rolls-back-silently.md) of another life shows a rollback only if that life has a higher rank. Both lives had gone on from the same disk, so their ranks were equal.

**Mend.** A life that is shown a receipt of another with its own rank takes the next rank (`TiesWith`).
The first attempt counted a tie as a rollback. That asked for two consents for the second repair, and four seeds of `TestPromisesOutliveACellsLives` failed.

**Test.** `TestAReceiptShowsThatAnotherLifeHasGoneOnFromTheSameDisk`. On real processes the cell now serves again after a consent, and none of 30 keys ran twice.

**Cost.** One more entry of the log.

**Still open** (`first_repairs_disks_pass_unseen`). If nobody shows the second life a receipt of the first, the tie stays. The store keeps a receipt only of a life that has stored a result.
A non-author showed it on real processes, twice: the first life stored nothing, and its workers' disks were lost with the ledger's. With its disks back, the cell took no new key once its workers had fenced.
No key ran twice, and no result was lost.

**An attempt that failed.** Each life put its wall clock into the low bits of its rank, in place of `TiesWith`. But a second life whose clock is behind then takes the first's receipts for a rollback,
and stops a sound cell. In the simulation, whose clocks are set at random, seed 7 of `TestPromisesOutliveACellsLives` failed.
