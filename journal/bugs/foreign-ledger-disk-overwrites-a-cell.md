# One foreign ledger disk overwrote a cell's history

**How it showed.** `real_ledger_disks_are_erased_by_empty_cell`, `ledger_disk_of_later_cluster_wins` and `foreign_ledger_disk_kills_running_cell`: a directory of a later
cluster overwrote two sound ones, or began a new life in a running cell.

**Cause.** A directory named only its cell and replica. Terms begin from the clock, and the highest log won.

**Mend.** The first leader draws a founding ID, and logs it before any request. Once committed it is in every record, checkpoint and pulse. A replica takes no log, entry
or term from another founding, and counts such a disk as empty. One that is outnumbered writes nothing, and logs both IDs (`raftlog/core/founding.go`).
Directories and replicas of 0.3.0 are refused. `fleet` refuses a list of ledgers that would leave a directory behind (`edited_ledger_list_founds_empty_cell`).

**Test.** `TestADiskOfAnotherFoundingNeitherWinsNorIsChanged`, `TestAForeignDiskCountsAsEmpty`, `TestADirectoryOfAnEarlierVersionIsRefusedAndKept`,
`TestDiskOfAnEarlierGroup`, `TestFleetNeverStrandsALedgersDisk`, and foreign disks in `TestFaults`.

**Cost.** A new format and protocol, and 9 bytes a record. After a rebuild, an operator must empty a leftover directory.

**A non-author** tried foreign disks among other faults, and a live foreign cluster, which [made replicas exit](two-processes-as-one-replica.md). No log was changed.
