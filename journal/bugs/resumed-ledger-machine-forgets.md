# A ledger machine that was resumed from a snapshot forgot what it had confirmed

**How it showed.** By reading, and then in the log's simulation: a follower went back by two seconds, with its memory, and voted although it had forgotten entries that only it and the leader had.

**Cause.** A replica distrusts its disk when its process starts. A resumed process does not start, and its watermark is in the snapshot too.

**Mend.** A tenure now counts the records that its process has written, and every pulse passes on the greatest count that is known. A process that hears of more than it has written
removes its watermark and exits, before it takes any message of that pulse. Peers ignore a pulse whose count has fallen. A greater count also voids the watermark of a process that restarts first (`raftlog/core/tenure.go`).

**Test.** `TestAMachineThatIsResumedFromASnapshotCatchesUpBeforeItVotes`. It takes its snapshot from a second world of the same seed. No real virtual machine was resumed.

**Cost.** About 10 bytes a pulse, and one more write to memory for each record.

**What no mend can do.** If every peer that has heard of the later writes is away, the others see exactly what a paused machine would show, and they must go on after a pause.
Workers' receipts then stop the cell, as for any rollback.

**A non-author tried** to stop a healthy replica with it. A process's count only grows, and each boot has its own. The simulation fails on any such exit, and 400 seeds of `TestPowerCutsDuringElections` had none.
