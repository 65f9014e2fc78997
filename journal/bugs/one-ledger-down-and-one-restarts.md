# With one ledger node down, a restart of another lost the cell's sandboxes

**How it showed.** `one_ledger_down_and_one_restarts`: two replicas ran on sound disks, and neither was ready.

**Cause.** A replica never trusted its own disk, which might be an old copy. So it needed a leader's proof or an answer from all.

**Mend.** Before it acknowledges a write, a replica notes its log's end in a watermark in `/dev/shm`, which outlives the process and is in no backup. A disk that reaches its
watermark is not old, so the replica starts as soon as it hears one peer. The watermark has the tenures, and is void if another process has held the replica's since
(`raftlog/core/watermark.go`).

The first attempt believed the watermark's tenures at once. With a directory of another cluster that had run on the same machine, they stopped both sound
replicas (`foreign_ledger_disk_kills_running_cell`). They now count only once a peer of the same founding is heard.

**Test.** `TestOnlyADiskThatReachesItsWatermarkGoesOnWithOnePeer` and `TestAWatermarkIsVoidOnceAnotherMachineHasHadItsPlace`.

**Cost.** One small write to memory for each sync.

**What is left.** A reboot or a new pod has no watermark, so it [still needs all three](one-ledger-down-and-one-reboots.md). A machine that is resumed from a snapshot was [mended later](resumed-ledger-machine-forgets.md).

**A non-author broke it with five replicas**, on real processes. One was cut off, one was empty, and the other three restarted. Each heard the empty one first, which voided its watermark, so the cell stopped.
A replica that has a watermark now listens only to its own founding for its first half second (`TestAnEmptyPeerThatIsHeardFirstVoidsNoWatermark`). To drop a pulse is always safe.
If no such peer is heard in that time, it waits for all as before. About 110 other random rounds lost nothing: a minority was down, frozen, cut off, full, empty, old, damaged or foreign, while others restarted.
