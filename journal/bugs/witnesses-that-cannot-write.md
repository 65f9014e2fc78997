# Witnesses that could not write kept their seats

**How it showed.** `witnesses_with_full_disks_keep_their_seats`: the cell took no key, with healthy workers idle and a status that looked well.

**Cause.** The ledger heard of a bad disk only while a result waited for it.

**Mend.** A publish says that the disk is failing if the witness's log has written nothing of what waits for 3 s, or the spool is unhealthy. The ledger replaces such a witness. If all are so, or none has the map, the status says so.

**Test.** `TestWitnessesThatCannotWriteLoseTheirSeats`, `TestADiskIsStuckOnlyWhileItWritesNothingOfWhatWaits`. In the reproduction keys are taken again after 7 s.

**Cost.** A stall of 3 s now moves a seat, and the newcomer copies the map.
