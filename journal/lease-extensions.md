# A lease that waits for no disk

**The problem.** Every renewal was an entry of the ledger's log, so it waited for two fsyncs. Where ledgers shared an 8 MiB/s disk with the store, a burst of 0.9 GB of results
fenced every worker of six cells, with no node down. With all three disks hung for 14 s, *ledger-disks-all-hang* lost 127 of 455 sandboxes.

The log was also what made a verdict safe: it counts only if no renewal was logged after its proposer looked. A renewal in memory has no such guard.

## Options

| | why or why not |
|---|---|
| Renew from a majority of replicas' memory. Each replica logs its own promise to renew no more, and a verdict needs a majority of promises. | A second quorum protocol beside Raft. It needs its own answers to a restarted replica, to two processes as one replica, and to a machine resumed from a snapshot. Not built. |
| Move all renewals out of the log | Publishes carry news, receipts and seats, and must be logged anyway. It would save no write. |
| Only make collectors yield | Built too, below. It does nothing for a disk that hangs by itself. |
| **Keep logged renewals. Add an extension, which is a linearizable read.** | Chosen. Raft's read index asks a quorum's memory, and already deals with all three cases above. |

## The rule

A worker whose publish is unanswered asks every replica to `Extend`. A replica passes a barrier, and grants that unless the log has made the incarnation a *suspect*.
A replica proposes the suspicion after 3 s with neither a renewal nor such a request. Every granted extension was asked for before that entry was committed, so it is over
4.6 s later. A verdict waits for that, plus the fence's 1.9 s of margin, as well as for the last renewal's lease. What replicas remember of requests only delays the suspicion, so losing it is safe.

**Why 4.6 s and not a whole lease.** With 8.4 s, a verdict could come no sooner than 3 + 0.8 + 10.3 = 14.1 s after the last renewal. The hurried verdict needs 10.3 s. With 4.6 s the two waits end together, so no verdict of a working ledger is later than it was.
The suspicion's age is logged each second, with the silence, so restarts do not begin the wait again.

**Wrong guesses.**
- The existing silence entry looked like the suspicion, with no new state. But a deaf worker's late publishes renew in part and clear the silence, each second until its fence. Its verdict would have come at 15.3 s. So only a full renewal lifts a suspicion.
- A barrier looked free of disks, but a replica refused every request once its own disk had hung for 3 s. It now refuses only appends.

## Checks

`models/lease.pml` holds with one lagging, restarting replica and logs of 3 entries (0.7 million states) and 4 (6.1 million). Each of six wrong variants fails. With two such replicas the search
passed 32 million states with no error, and ran out of its 4 GB. The simulation hangs ledgers' disks for up to 40 s, alone, when no worker may be fenced, and among all its other faults.
*ledger-disks-all-hang* now loses 0 of 596.

The burst on shared 8 MiB/s disks was run once, with both mends, on a busy machine. It fenced nobody, and lost none of 1,200 long sandboxes. The least lease left at a renewal was 4.4 s, the longest logged fsync 2.7 s,
and a quiet run's results were up to 40 s late. Neither mend was run by itself there.

## What it costs

- Nothing while publishes are answered within a second. Otherwise one more small call a second from each worker to each replica, and those share barriers.
- If a ledger had no quorum from before a worker's third second of silence, and one of its replicas is still down, that worker's verdict comes 6.5 s after the quorum is back.
- Extensions end a minute after the last renewal. A worker that could extend for ever could keep `KillRun` waiting for ever.
- A replica that a worker cannot reach makes it a suspect. If the disks are too slow for its renewals but commit that, it is fenced.

## Two later mends

**`lost` came up to 4.4 s late after a whole ledger's pause**, since the suspicion could be logged only afterwards, and the wait began then. Now each replica that has applied a late suspicion logs when it was last asked for an extension.
Once all have, the wait counts from the latest of those times. A majority's word would do if a worker needed a majority's grants, but then a worker that reaches one replica would be fenced while disks hang. A late `lost` costs less than that.
The model has the new entry, and holds.

**A leader that died while the disks hung fenced every worker**, since a new leader passes no barrier until it has committed. An extension needs less than a barrier: only that no suspicion was committed.
A replica whose log is as up to date as a majority's holds every committed entry, which is Raft's rule for votes, and the pulses already say how far each log has got. So it looks through the entries that it has not applied (`Replica.Unapplied`),
and uses a barrier only if one of them suspects that worker. That takes no leader and no new message. The log's simulation checks this read beside every barrier.

## Collectors yield

A collector's bytes under way are held to a window of 1 to 64 MiB. It begins at 4 MiB, halves at a commit that takes a second, and grows by half of each segment whose commit is quick.
A slow link to the ledger looks the same as a slow disk, and holds a collector to 1 MiB for each commit.

## Joins and goodbyes

A join used to end the worker's last incarnation at once, and so did a goodbye. That had two faults. A [clone of a running machine](bugs/clone-of-a-running-machine.md) says the same, while its original runs on.
And the verdict gave up every result that was still in the spool: 876 read `result_lost` in one run, though their workers were back within a second.

Both now *retire* the incarnation. It gets no renewal, and leaves the digests and its seat at once. Its verdict comes 10.3 s after its last renewal, or 6.5 s after it was first suspected or retired if that is later.
So after a crash and a quick restart, `lost` takes 10 s and not 2, and lists are stale and `KillRun` waits for part of that time. That is what a crash with no restart always cost.
The goodbye of a worker with no open sandbox still ends its incarnation at once. In a large fleet some worker has always just drained, so every `KillRun` would wait, and every list be stale.

A verdict leaves recorded results open while their worker is back and says that it has earlier news, or while they are still being committed. It does not wait for a worker that shows neither, since every dead worker's jobs would be run again that much later.

Entries of 0.4.0 lack the flags for all this, and replay as they did.
