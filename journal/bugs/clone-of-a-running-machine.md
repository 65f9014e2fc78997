# A clone of a running machine makes live sandboxes read `lost`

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

**Later still: the copies can be told apart.** "The same bytes" was a wrong guess. Two copies read their clocks at different nanoseconds, so each publish now carries its own time, and those of the publishes back to the last that was taken.
The first copy to publish fixes the history. The other's next publish, goodbye or request for an extension contradicts it, is not applied, and is told that the incarnation has ended, so that copy fences within a second. If it is cut off, its lease runs out.
Random numbers would not do, since the generator is cloned too. Nor would the kernel's notice of a fork, which many hypervisors do not give.
A goodbye may be the first publish, so an ID that it does not account for reads `lost` only once the fence has passed. A result whose exit contradicts the published one does not count. The tests are in `ledger/state/clones_test.go`. No real machine was cloned.

**What cannot be mended.** From the cloning until the second copy's fence, the programs run twice. Nothing of ours runs between the two, so nothing can prevent it. A result that either copy ships in that time is the whole of one true run, and only one counts.
If the two runs end differently, the status can have one's exit code and the result the other's. Not counting such a result was tried, and dropped: its worker deletes what is acknowledged, so any other cause of a mismatch would lose data.

**A non-author broke that with a clone that wakes late.** A publish has the times only back to the last that was taken, which is usually two. So a copy that was further behind contradicted nothing. It was answered as a repeat, with `renewed`, for as long as it stayed behind.
Now such a publish renews nothing, and each answer has the number of the ledger's latest. A worker that has yet to reach that number fences.
