# On a slow link, a renewal waited behind its own changes

**How it showed.** `big_publish_fences_on_slow_link`. 400 exits with long labels fenced their worker.

**Cause.** The lease was renewed only when up to 256 KiB had arrived, and each later publish repeated them.

**Mend.** A publish with over 8 KiB of changes is *bulk*, and goes on connections of its own. Until it is answered the others are *bare*: they only renew, and statuses read `stale`.
The ledger takes the changes of a publish that has been overtaken. A worker fences itself if a bulk publish has no answer for 60 s.
Small publishes are as they were, so a cell's usual traffic did not double.

**Test.** `TestRenewalsOvertakeALargePublishWhoseChangesStillCount`. In `TestPromisesHoldWhenPublishesAreFull` many publishes are bulk, and some are slow.

**Cost.** A busy worker has a second connection to the ledger. A witness's audits still share the first.

**Attacked** by a non-author, in [a test of all orders](full-publish-drops-a-sandbox.md). No change was dropped, and no `KillRun` returned before its worker had heard of it.

**Left.** News waits behind a bulk publish, so on the slowest links a status was up to 9.4 s behind. It said `stale` ([mended for exits](exits-repeat-their-labels.md)).

**A witness's traffic** was tried on real processes, with 27,000 to 38,000 keys: audits, a hand-over, a catch-up, and a burst of creates while the fast path was closed. No worker was fenced in 7 runs with 0.95 to 0.99 s each way,
or in 3 with a tenth of the packets lost. But as little as 1.6 s of a lease was left, where the slow link alone leaves 4.5 s. With 0.25 s between the replicas, 15,000 sandboxes with long labels fenced nobody.
