# A scheduler woke from a pause, and ran keys again

**How it showed.** `paused_scheduler_runs_keys_again`: creates waited in a paused scheduler's sockets. Their callers sent them elsewhere, where they ran and expired. The scheduler then woke and placed them.

**Cause.** A create's 6 s count from when it is read, and nothing knew how long it had waited before that.

**Mend.** For 2 s after a pause of over 6 s, a scheduler gives 503 to creates, kills, drains and calls on a sandbox. Looking for a closed connection is not enough, since a caller that has left need not have closed it. A create that was already being placed is not offered again after its 6 s.

**Test.** `TestASchedulerThatHasJustWokenChangesNothing`, `TestACreateThatOutlastedAPauseIsNotOfferedAgain`.

**Cost.** Those 2 s of 503s.

**What is left.** A pause that stops the monotonic clock too, or a delay in a proxy, cannot be seen.
