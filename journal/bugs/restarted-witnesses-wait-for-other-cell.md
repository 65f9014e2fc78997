# Restarted witnesses wait for another cell's ledger

**How it shows.** `restarted_witnesses_wait_for_other_cell`: all of a cell's witnesses restart on their own disks while another cell's ledger is down. The cell takes no key until that ledger is back.

**Cause.** Any disk may be old, so [witnesses that have only disks read every cell's published keys](old-witness-disks-forget-published-keys.md).

**What failed.** With all three disks back, and [none known to be old](old-witness-disks-forget-unpublished-keys.md), they went on after 5 s without that ledger.
Three disks that were copied after their witnesses' last publish then forgot the keys of the other cell's sandboxes, which could run twice. That is worse than a stall, so it was undone.
`TestWitnessesThatAllRestartOnCopiesWaitForEveryCellsKeys` fails with it.

**Mend, where only the processes restart.** Before each vote is given, a witness writes its boot and the length of its log to a *watermark* in `/dev/shm`, as a ledger replica does.
A disk that reaches the watermark of the process that held the seat has all of its votes. With one such disk, witnesses wait neither for other cells nor for a third disk.

**Test.** `TestOnlyADiskThatReachesItsLastRunsWatermarkIsWhole` and `TestWitnessesThatRestartOnTheirOwnDisksNeedNoOtherCell`.

**Cost.** One write to memory for each batch of votes. The simulation's witnesses keep no watermark, so it goes on testing the other path.

**Still open, after a reboot of all three.** The known issue's test now takes their watermarks away. Copies that were made after the last publish, and the cell's own ledger, are exactly as they would be had nothing more been decided. Only the other cell knows better.
Its workers know their live sandboxes, but not those that have ended. A mend would have to tell a key's home cell of each sandbox that another cell publishes.

**A non-author** read the watermark against restores in place, reused inodes, a full `/dev/shm`, a crash in a rewrite and a retired map, and found no way for it to vouch for an old disk.
