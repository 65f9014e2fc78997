# Old witness disks forgot keys that were never published

**How it showed.** The plan *bad-disks-rebooted* of [the independent check](../independent-check-5.md): all three witnesses restarted, two on old disks. Six keys were forgotten, one ran twice, and their first IDs reached no feed.

**Cause.** A witness took the first two disks that answered, and could not tell an old one. A sandbox was first published when it ran, and a stalled kernel kept some from that for 7 s.

**Mend.** A witness publishes how far its log has got, and a new panel says that of each source. A disk that has less is known to be old.
A witness that finds no live map reads every disk that answers. It waits 5 s for a missing one, and for good if the others are known to be old.
If all have answered and none is sound, it waits 5 s for workers to publish. A worker publishes a sandbox as `accepted` once its start has taken a second.

**Test.** `TestTwoDisksThatAreKnownToBeOldAreNotEnough`, `TestAPanelSaysHowFarEachSourcesLogHadGot`, `TestASandboxWhoseStartIsSlowIsPublishedMeanwhile`, `TestASandboxWhoseStartIsSlowHasItsKeyPublishedAndReachesItsFeed`.
The simulation has `TestPromisesHoldWhenTwoWitnessesRestartOnOldDisks`, in which 7 seeds of 15 fail if the first two disks are taken. The model has no time and no publishes, so it still has one old disk.

**Cost.** A cell takes keys 5 s later if only two witnesses restart of three that died. With two old disks and the third gone, it needs `accept-key-loss`.

**What is left.** `disks_copied_just_now_forget_a_key`: two disks that were copied after their witnesses' last publish, which is usually their last second, with the third away for over 5 s.
Those two disks, the ledger and the workers are then exactly as they would be had nothing more been decided, so no rule can tell the two cases apart.
Waiting for the third would stop a cell whenever one of three dead witnesses stays away, and telling the ledger of each vote would put it on the creation path.

**A non-author** undid [a part of this mend](restarted-witnesses-wait-for-other-cell.md), and ran the earlier reproductions of old disks, which pass. A list now gives a sandbox that is slow to start, as `accepted`.

**Later.** Two disks now wait for the third, unless a watermark proves one whole or one has settled in a later epoch. After a power loss that leaves one witness gone, the cell takes no key until the retention has passed or an operator accepts the loss.
Sparing that wait once every live worker has published looked promising, but the dead witnesses are workers too, so it would never apply. What is left is three disks that all lack the key, with its worker dead as well: nothing holds the key then.

**Why the rest has no mend.** Take two runs. In the first, every machine of a cell loses power at time T. In the second, the disks are copied at T, a key is decided a millisecond later, the power fails before any publish, and the copies are put back.
Afterwards every disk, the ledger and the store hold the same bytes in both. A create with that key must start a sandbox in the first and must not in the second. There are three ways out, and each is worse than the fault:

- Refuse. Every key that the map lacks is in doubt, so after any power loss the cell would take no new key for the retention, or until an operator consents, although it has all of its disks. Promise 11 says that it catches up by itself.
- Have the ledger log each key before the answer. That puts it on the creation path, and only makes it six disks that must not be put back in place of three.
- Have the client send the ID that it was given. A client that has the ID does not send the key again, and one that missed the answer has none.

The first ID's status is still right: it reads `lost`, and it is dead before the key can run again.
