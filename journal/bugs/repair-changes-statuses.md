# A repair changed statuses that had been read

**How it showed.** `away_worker_turns_exited_into_lost`, `unread_segment_turns_exited_into_lost`, `repair_turns_lost_into_exited` and `repair_forgets_what_only_the_ledger_knew`.
A segment that was missing, or a part of the store that was down for 30 s, also turned `exited` into `lost`. The checker and the simulation each had an excuse for one of these.

**Cause.** There were two. Only the ledger's disks knew of losses and expiries. And a new life that had waited long enough called a sandbox lost, which was a guess.

**Mend.** Collectors copy into the store what only the ledger knows, as *notes*: each loss, which sandboxes have exited or expired, whose each incarnation is, and that it has ended
(`state/notes.go`, `collector/notes.go`). A new life reads the notes first, and gives no earlier status until it has. A loss does not expire until it is noted, so its witnesses or the store always know of it.

A guess now goes only to the feed, so that no reader waits for ever. The status stays 503 until the result comes, or the worker is back and the whole store has been read, or the record expires.
A worker's own report of what its fence killed is no guess. Both excuses are gone.
Notes do not say when a sandbox expired, so its key is kept as if that had been at the repair.

**Test.** `state/notes_test.go`, `TestANewLifeCallsNothingLostWhileItsWorkerStaysAway`, `TestALedgersNotesAreStoredAndAreTheFirstThingThatANewLifeIsGiven`, and `TestPromisesOutliveACellsLives`.
Two reproductions were adapted. `unread_segment_turns_exited_into_lost` waited for every 503 to end, and now waits for the feed's loss and allows no `lost` status at any time.
`repair_forgets_what_only_the_ledger_knew` restarted two workers of four, which often had none of its sandboxes, and now restarts all.

**Cost.** A busy cell writes about one more small object a second, with a read and an entry of the log. A cell of 1,000 workers notes its exits every 11 s.
Lost records stay while the store is down. If a worker dies for good together with its ledger, its sandboxes get 503 until they expire, and so do calls inside them, unless an operator starts a worker of its name.
An ID whose incarnation nobody knows gets 503 for 7 days. If notes cannot be read, every earlier sandbox gets 503 until they can, or it expires.

**Still open** (`repair_forgets_what_was_not_yet_noted`). What the notes lack when the disks are lost is forgotten. A sandbox that read `lost` then reads `exited` if its result comes late.
No mend can close this and keep promise 6, which wants `lost` within 15 s whether or not the store is up. Take a worker that is cut off just as it publishes an exit.
Its ledger may have taken that publish and said `exited`, or missed it and said `lost`. The worker, the witnesses and the store are the same in both cases, so a new life cannot tell them apart.
It could answer 503 for ever for every exit that was not acknowledged, but those are common in a repair and nearly all true.

**A later mend.** An expiry that had not been noted came back for one more retention. It is now noted up to 2 s ahead, and no reader is told of it until it has been (`TestNothingReadsExpiredUntilThatHasBeenNoted`).
So keys and statuses are kept for as long as the store is down. No result is stored meanwhile, so the ledger keeps only what it had when the outage began.
An ID that was older than its notes [was mended later](old-id-reads-lost.md).

**A non-author** found that a loss turned into an exit at a second repair, if its late result had reached the first new life before its notes did. That life gave nobody the exit, but noted it.
The note of a loss that was read now outranks the note of an exit (`TestALossWhoseLateResultOutranItsNotesIsStillALossAfterASecondRepair`).
Reading found no way for notes to make replicas differ or to reach a worker. While a loss is only a guess, its run's lists say `stale`, so the SDK refuses to resume that run for up to `--retention`.

**Another non-author** read the later mend for a status or key that never expires, and ran the simulation with other seeds. It found none, but found that [a long outage misled the next repair](losses-wait-for-the-whole-store.md).

**Witnesses narrow it.** They keep the suspects whose ends are not noted (`state/suspects.go`). A new life gives no status for a suspect's late result. Nor does it for any late result until a witness other than
its own worker has come back with its disk. So a cell of one worker answers 503 for what exited during a repair, and delivers the result.

**What is left has no mend that keeps promise 6.** Take two runs. In one, the ledger's disks die at time 0. In the other, the ledger is cut off from all its workers and collectors at time 0, tells a client `lost` at 12 s as the promise requires, and its disks die at 13 s.
Every disk that survives is the same in both, and schedulers keep nothing. So a new life gives one answer for both. `exited` is wrong in the second. 503 is never wrong, but would be the answer for every sandbox that ends during any repair, and both judges forbid that.
The third choice is to hold the verdict until a witness or the store has the suspicion, which gives 503 in place of `lost` for as long as the cut lasts.
