# A replaced ledger process counted again after its peers rebooted

**Found by** reading, as what was left of [two processes as one replica](two-processes-as-one-replica.md). It was row K30 of [the doubts](../settled.md), and had not been reproduced.

**How it showed.** In the log's simulation, a replica's address passes to a new machine while the old one runs on. Both peers reboot, and reach only the old process, which they take for their peer.
When one of them then reaches the new process, the two processes are in one group. Raft panicked at once: `tocommit(274) is out of range [lastIndex(120)]`.

**Cause.** Tenures were only in memory and in watermarks, and a reboot takes both.

**Mend.** A record of the log carries the tenures if one has passed to another boot, and so does each record that names the owner, which trims keep. An entry that is committed with the new process's help is on another disk of the majority, with its tenure.
A replica recalls them once it hears a peer of its own founding, as it does a watermark's.

**Test.** `TestAReplacedProcessDoesNotCountAgainAfterItsPeersReboot`. 400 seeds of `TestFaults` pass.

**Cost.** No write of its own, and about 20 bytes a replica in a few records. Earlier versions pass over the field.

**What is left.** If every peer loses power after the new process has started and before any has synced a record, they forget it. Nothing has been committed with its help by then.
To wait for that sync would keep a replica whose disk is full from helping the others start.

## The two untraced deaths

Row K51 says that two replicas once died in this package's tests. Neither the tree nor its history says more, so they could not be traced.
The panic above is one way for a replica to die, but the tests on real processes replace no machine, so it was probably not theirs.

Those tests could hide a death. They took any exit for the result of their own `kill`, and failed only if the log said `panic`. They now fail, and show the log, if a replica had ended by itself.
With that, four copies of them ran under the race detector for 14 minutes on four overloaded cores, and were then stopped. None had reported a failure, and nor did one whole run afterwards.
