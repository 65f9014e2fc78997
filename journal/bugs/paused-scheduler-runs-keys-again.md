# A scheduler woke from a pause, and ran keys again

**How it showed.** `paused_scheduler_runs_keys_again`: creates waited in a paused scheduler's sockets. Their callers sent them elsewhere, where they ran and expired. The scheduler then woke and placed them.

**Cause.** A create's 6 s count from when it is read, and nothing knew how long it had waited before that.

**Mend.** For 2 s after a pause of over 6 s, a scheduler gives 503 to creates, kills, drains and calls on a sandbox. Looking for a closed connection is not enough, since a caller that has left need not have closed it. A create that was already being placed is not offered again after its 6 s.

**Test.** `TestASchedulerThatHasJustWokenChangesNothing`, `TestACreateThatOutlastedAPauseIsNotOfferedAgain`.

**Cost.** Those 2 s of 503s.

**A pause that stops the clock too, mended later.** No clock of a suspended machine need show the pause, so the ledger's is used: the one by which keys expire. Digests and acknowledgements carry it.
Each offer says what time its scheduler thinks it is, and a worker refuses one that is over 6 s behind. When a new stream of digests shows the scheduler such a jump, it sends no offer and gives 503 for 6 s,
by when all that it held has been given up. The tests are `TestAnOfferFromASchedulerWhoseClockStoppedIsRefused`, `TestASchedulerWhoseClockStoppedDropsWhatItHeld` and `TestALedgersTroublesAreNoPause`. No real machine was suspended.
It costs a few bytes in three messages. A scheduler that has been cut from a ledger for so long that their clocks have drifted 6 s apart is refused by that cell's workers.

**A non-author's attack** found a new bug, in a unit test. The scheduler's reading followed digests that fell behind, at a tenth of real time. A replica that hears its peers' pulses but gets their entries slowly still sends digests.
After a minute of those, workers would refuse all that scheduler's offers, and another replica's first digest would pass for a pause. Now the reading is set back only by digests that keep pace for 30 s
(`TestAReplicaThatFallsBehindDoesNotSetAClockBack`). A replica that keeps pace for minutes while over 6 s behind would still mislead it; we know of no fault that does that.

**What is left.** A delay before a create reaches its scheduler, as in a proxy, cannot be seen.
