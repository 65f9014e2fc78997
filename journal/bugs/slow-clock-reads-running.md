# A replica whose clock had fallen behind said `running` late

**How it showed.** Seed 44 of `TestPromisesHold`, at `e22b141`: a sandbox read `running` 15.4 s after its worker last heard the ledger. Nothing had restarted.

**Cause.** Entries keep the replicas' clocks together. A replica with a slow clock was cut off for 25 s, and then got only old entries, since the ledger had lost its quorum meanwhile.
It measured a publish's age between another's fast clock and its own, and allowed for drift over only 15 s.

**Mend.** Until it has applied an entry from after a pause, a replica adds the most that clocks can have drifted between the pause's start and the publish.

**Test.** `TestAReplicaWhoseClockFellBehindWhileItWasCutOffDoesNotSayRunningLate`. That seed passes at that commit with this mend.

**Cost.** Just after a pause, a replica says `stale` or gives 503 a little sooner.
