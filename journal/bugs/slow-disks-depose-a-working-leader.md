# Slow disks deposed a leader that was committing

**How it showed.** `slow_ledger_disks_fence_cell`, `two_slow_ledger_disks_fence_cell` and `slow_disks_depose_a_working_leader`: with fsyncs of 1-2 s on the leader and at least
one follower, every worker of the cell was fenced.

**Cause.** A leader gave way after 0.5 s of lag if one peer happened to be idle. An election takes several writes in a row, which outlasted the lease.

**Mend.** It gives way only if a majority without it has had quick disks for 3 s. It still gives way sooner if it commits nothing and the others could: when they
are idle and have its entries, or when they reach a peer that it does not (`raftlog/core/election.go`).

The first attempt had only the rule of 3 s. `TestFaults` then missed its 2 s in about 1 seed of 80: a leader with a frozen disk stayed, and could not serve its checkpoint or reach one follower.

**Test.** `TestALeaderGivesWayOnlyToQuickerDisks`. `TestFaults` now also slows a majority's disks. Two tests there that ran a quarter of their seeds run all of them again.

**Cost.** A slow leader stays up to 3 s longer.

## Is this the loss at full size?

That is not known, and cannot be, since the nodes' logs of [that run](../full-size.md#the-second-run-of-single-creates) were not kept.

- **What fits.** Ledgers shared machines with stores, whose disks were busy. Results came late before the losses began. Losses came in lumps, as when a cell is fenced whole.
  The attempts to reproduce it slowed one machine at a time, and never a disk, so they could not have met this bug.
- **What is not shown.** This bug needs slow disks under two replicas of one cell, and the retries pointed at one slow machine. No fsync time was recorded, nor whether a leader gave way.
  It does not explain the refusals.

So it is a possible cause. A run at full size that keeps its logs would tell: this bug logged `ledger leader gives way` with `its disk is slow`.

## A non-author's attack

Seed 616 of `TestFaults` missed the 2 s. A follower's slow disk had held up its acknowledgements, so the leader sent it entries that began before its commit index.
Raft ignores such a message whole, and refuses those that follow. That cost a round trip of 0.7 s, in which the other follower restarted and the leader gave way.
A follower now passes over the committed entries, and takes the rest (`skipCommitted`; `TestAFollowerTakesEntriesThatBeginBeforeItsCommit`). It costs nothing.

That mend moved the seeds, and seed 331 then missed the 2 s for [another reason](elections-outlast-a-lease.md).
