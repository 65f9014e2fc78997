# A copy of a worker's directory made live sandboxes read lost

**How it showed.** `copy_of_worker_disk_reads_lost_while_alive`: a worker was cut off, and another started on a copy of its directory. A sandbox read `lost` at once, and ran for 8 s more.

**Cause.** A join ended its previous incarnation at once. The worker's proof was the lock on its directory, which says nothing of a copy.

**Mend.** The worker saves the kernel's boot ID, and its file's device and inode, with the incarnation. Unless all match it sets `previous_may_live`, and the ledger waits for the silence.

**Test.** `TestOnlyTheOriginalDirectoryProvesThatItsLastIncarnationIsDead` and `TestACopyOfAWorkersDirectoryDoesNotEndItsIncarnation`.

**Cost.** After a reboot or a restore, `lost` takes the usual 12 s.

**Read by a non-author**, for a crash in the first write and in the first join. No break was found.
