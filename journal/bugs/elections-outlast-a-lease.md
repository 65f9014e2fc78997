# An election on slow disks or links outlasted a lease

**How it showed.** `leader_dies_on_slow_disks`: with fsyncs of 2 s, nothing was committed for longer than a lease had left. With links that were 500 ms late, about 1 s was to spare.
`follower_waits_for_frozen_leaders_checkpoint`, which was seed 331 of `TestFaults`, missed the 2 s in which a healthy majority must commit.

**Causes and mends**, in `raftlog/core/election.go`:

| cause | mend |
|---|---|
| A candidate waited for idle disks, and then for its votes to be synced. | No vote waits for a disk. A busy replica campaigns unless a majority without it is idle. |
| The candidate that was sure of support still asked, and waited a round trip. | Pulses say who has no leader, and the first of those who are left counts them as pre-votes. |
| The leader added a follower's fetched bytes to its index, so the one that was furthest behind seemed ahead, and the stall was not seen. | A checkpoint counts for less than one entry. |
| Two replicas that lost large packets passed the lead between them. Seeds 597 and 755 showed it once the others were mended. | A leader that gives way stands aside for 1.2 s. |

**Why a vote need not be synced.** No replica trusts its disk, so [a start](../ledger-log.md) already allows for forgotten votes. After a leader's proof, a candidate that holds one lacks the proof's entry, and cannot win.
After an answer from all, the replica casts no vote in the latest term that any of them has. That now also waits until each has heard of the others' present processes, so none can still take a forgotten leader's entries.
A watermark, the third way to start, now has the term, and is written before the vote is sent.

**That was not enough, as a non-author showed.** A leader's disk could be the only one to hold its term. If the power then failed and that disk was not mounted, the others elected a leader in the same term.
Once the disk was back, its entries passed for theirs, and the replicas applied different logs. Now a vote goes out unsynced only within 8 terms of the durable one, and a start with no leader skips
8 terms beyond each starting replica's. So no term is used twice, as when votes were synced. A vote further ahead waits for its disk.
`TestATermIsNotUsedAgainWhenItsVotesAreForgotten` fails without either half. `TestPowerCutsDuringElections` fails without the skip, or without the watermark's term, and every simulation now demands one leader in a term.
`presumeSupport` forges only pre-votes, on which no safety rests.

**Test.** `TestALeaderThatDiesOnSlowDisksIsReplacedWithinTwoWrites`, `TestAReplicaThatRestartsCastsNoSecondVoteInATerm`, `TestAStartWithNoLeaderWaitsUntilEachPeerKnowsTheOthersProcesses`, `TestALeaderThatCannotSendItsCheckpointGivesWay`,
`TestTwoReplicasThatCannotCommitDoNotPassTheLeadBetweenThem`, and a tighter bound in `TestALeaderThatCannotServeIsReplacedInOneElection`.

**Result.** In the simulation the longest gap is 4.5 s with fsyncs of 2 s, and 4.0 s with the slow links, where it was 4.45 s.

**Cost.** Two more fields in a pulse. With no leader, a replica that has rebooted needs its peers to hear each other too, if only through it.
A start with no leader uses up 8 of the 4 million terms that a founding has.
