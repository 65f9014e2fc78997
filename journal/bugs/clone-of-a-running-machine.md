# A clone of a running machine makes live sandboxes read `lost` (partly open)

**How it showed.** By reading, and then `clone_of_running_machine_reads_lost_while_alive`. A clone of the disk alone is safe, since it boots with another boot ID. That is the test's control.

**Cause.** A worker that restarts proves that its last incarnation is dead by its lock, [in the same boot, device and inode](copy-of-a-workers-disk.md). A clone of the machine's memory has all of those.

**Mend.** The ledger takes that proof only from the address that the last incarnation had. The test passes as it was written, and now gives the clone the original's address, as a cloned host name does.

**Test.** `TestACloneAtAnotherAddressDoesNotEndItsOriginal`.

**Cost.** If a worker that was killed restarts at another address, `lost` takes the usual 12 s.

**What failed.** A build that believes no restart passed test/e2e, *worker-restarted* and *witnesses-three*. It was not kept, since it closes only the case in which the clone's worker is killed.
A clone has its original's incarnation and secret, so the ledger cannot tell their publishes apart. Its goodbye, when it is stopped or restarted in the usual way, ends the original's incarnation too,
and so does its next join once it is fenced. Until then it runs each sandbox a second time, and can publish its own exits and losses for them.
Meanwhile every real crash would have kept lists stale, and `KillRun` waiting, until the verdict.

**Attacked by a non-author.** A worker was killed twice, and restarted at a new port each time. Its sandboxes read `lost` after 11 to 12 s, no create waited, and every key kept its sandbox.

**Later.** No join brings a verdict before the lease is over now, nor does a goodbye that leaves a sandbox open: see [lease-extensions.md](../lease-extensions.md#joins-and-goodbyes). The second run, and the clone's word for exits, remain.
