# Replicas that kept restarting gave no verdict

**Found by** a model that [attacked the ledger](../attack-5-ledger.md).

**How it showed.** A worker was killed, and each replica then restarted every 1.8 s. Its sandbox still got 503 after 40 s.

**Cause.** A silence [is logged](lost-is-late-after-restart.md) only once it has lasted 2 s, and a replica counts from its own start.

**Fix.** In its first 2.4 s, a replica logs each 0.4 s of silence of a worker that the cell's clock shows to have been silent for 3 s. That clock only picks the worker.
The time that is logged is the replica's own measure, so no verdict comes sooner than before. The same run then read `lost` at 12.4 s.

**Test.** `TestAVerdictComesThoughReplicasKeepRestarting`.

**Cost.** Up to six more commands for each silent worker, when a replica starts. One that stays up for under 0.4 s still adds nothing.

**What lost.** To log short silences of every worker. All are silent when a replica starts, just as their renewals are most urgent.
