# Old witness disks forgot published keys

**How it showed.** `old_witness_disks_forget_published_keys`: all three witnesses restarted, two on old disks, and finished keys ran again.
`lone_witness_old_disk_forgets_published_keys` did the same with the one disk of a cell of one worker.

**Cause.** Two disks were enough for a map, or one in a cell of one worker, and what the ledgers had published was not read.

**Mend.** If no source of a map was live, the witness lays every cell's published keys over it before it votes.

**Test.** `TestAPublishedSandboxWinsOverWhatOldDisksHold`, and for a lone witness `TestOldWitnessDisksForgetNoPublishedKey` and `TestALoneWitnessOnAnOldDiskWaitsForWhatIsPublished`.

**Cost.** A scan of every cell after all of a cell's witnesses restart.

**A non-author** restarted witnesses while another cell's ledger was down. With two restarted, the cell served. With all three it took no key until that ledger was back, and two old disks could still forget a key that was never published. [The first is still so](restarted-witnesses-wait-for-other-cell.md), and [the second was mended later](old-witness-disks-forget-unpublished-keys.md).
