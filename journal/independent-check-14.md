# The independent check, after the mends for one cell

32 of the 60 plans ran once at `cff65aaf`, with the new seed 20271, eight at a time on a quiet machine of 32 cores. They were chosen to cover leases, witnesses, kills, verdicts and images in the time that there was.
**30 held.** None lost a stored result, ran a key twice or gave a wrong verdict. *medley-rebuild*, *freezes* and *old-disks*, which [had broken](independent-check-13.md), held.

| plan | break | what is known |
|---|---|---|
| absent-cell | A partial `KillRun` took 20 s, against the judge's 15. | Its cell was cut off 0.2 s after the call began. The same rule broke in an earlier run of these changes, and the call then waited for a cell that had been sent the kill. Not mended. |
| pauses | Five lists, and three reads of fenced sandboxes, got 503 for up to 6 s after a ledger woke from a pause of 17 s. | It looks like the known `status_is_refused_just_before_a_verdict`. Not traced. |

Neither plan was run on 77872e88 with this seed, so it is not known whether these are new.

## The mends

**The partial kill.** A cell that had been sent the kill was never left out, so the call waited its whole 20 s for it. It is now left out once that attempt has expired, 12 s after the call's date, just as [an attempt that was given up on](dated-kills.md) is.
That extends the known `abandoned_partial_kill_hits_later_sandboxes` to a first attempt, if the kill itself is delayed for seconds on its way to the log.

**The reads.** A renewal that was in flight when the ledger paused was applied as it woke, and counted from then. Its worker was long fenced and its state too old to give out, yet the verdict had to wait for a new lease to run out.
The replica that took a renewal now counts it from its arrival, if a whole lease has passed since with no word from the worker. That is safe, since the worker counts from when it sent it.
In a test of one replica's state, the verdict came 10.4 s after the wake, and now comes after 6.6 s, as with nothing in flight. Three live replicas shorten that further by saying when they were last asked.
The broken run's record was not kept, so that this was its cause is inferred.

## The two broken plans again

At `2c4facac`, with the same seed on a quiet machine, *pauses* and *absent-cell* each ran once, and every promise held. They had 5,916 and 5,803 sandboxes.
