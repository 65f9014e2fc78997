# Two processes counted as one replica

**How it showed.** `two_processes_as_one_replica_split_the_log`: a replaced machine that still ran gave two leaders, and results that had been read vanished.
`replaced_ledger_machine_disables_its_successor`: an old machine that booted again kept its successor from counting.

**Cause.** A peer was known by its number alone, and every boot was heard.

**Mend.** Each replica has a tenure, which names one boot. A process takes a greater one only when it hears from a peer, which shows that it has the address. Every pulse
carries the greatest tenures that its sender knows, so a majority has heard of a new one before that process can vote. Other boots are ignored, and one that
learns that it has been replaced exits (`raftlog/core/tenure.go`).

**Test.** `TestAReplacedProcessDoesNotCount`, `TestAnOldMachineThatBootsAgainIsIgnored`, and doubled replicas in `TestFaults`.

**Cost.** Half a round trip more at each start, and about 20 bytes a replica in each pulse, before compression.

**What was left.** Tenures were not on disk, until [a later mend](replaced-process-counts-again.md).

**A non-author's attack.** 600 seeds of `TestFaults` with more faults found nothing: clocks that step by up to an hour at a restart, crash loops, a kill of every process, a full `/dev/shm`,
a copy of the disk under 100 ms old, and a replica that moves away and back with its watermark, on three and five replicas.

**The mend had brought a bug.** If a replica of another founding dialled one of this, its tenure was believed and passed on, and a healthy replica exited. That takes the same list of ledgers and a later tenure, as on a machine whose clock was ahead and which is left running after a rebuild. It was shown in the log's simulation.
A process of another founding now counts only once it shows that it hears this one (`isStranger`; `TestAnotherClusterThatDialsThisOneStopsNoReplica`). That costs a wrong directory one more round trip before it is reported.
A replica on an empty disk has no founding to compare, so until it has joined it still passes such tenures on.
