# A kept kill spared the sandboxes that it was for

**Found by** a model that tested cells: `retried_partial_kill_is_dropped`, `kept_kill_spares_listed_sandboxes`, `partial_kill_through_a_new_scheduler_wakes_the_run`.

**How it showed.** After their cell was back, sandboxes that had been listed before the cut went on running. Paused ones were resumed.

**Cause.** A retried kill was dropped after half a retention, since the absent cell might have forgotten an earlier attempt. A sandbox's time was rounded up to a second. A scheduler that had never heard the cell had no time of it to give.

**Fix.** A run keeps the nonces of its last 64 kills for as long as it is kept. A live record has the number of the log's entry that made it, and digests have the number too. A kill with no time is dated back from a later digest, by the longer of its ages on two clocks. Another cell's kill ends no pause while the run has sandboxes here. The keeper also tells the absent cell, which narrows `abandoned_partial_kill_hits_later_sandboxes` to a cut between the two.

**Test.** `TestAKeptKillIsForExactlyTheSandboxesThatItsDigestFollowed`, `TestACellKnowsWhetherAKeptKillReachedItHoweverLongAgo`, `TestAnotherCellsKillWakesNoSandboxThatItIsFor`, `TestAKillWithNoTimeOfItsCellIsDatedBeforeItsCall`.

**Cost.** Up to 512 bytes for each run that has been killed.

**A fault of the rig.** `kept_kill_spares_listed_sandboxes` could not be set up in 1 run of 14: its second or later cut left no cell out. The rig's cut goes by connection tracking, and healing turned that off.
A connection that is dialled in one cut and completed unseen then passes through the next, as two plain sockets showed. The rig now keeps tracking on.
