# A few seconds in the wrong cluster erased a witness's keys

**How it showed.** `witnesses_in_wrong_cluster_erase_their_keys`: three witnesses ran for 4 s with another cluster's `--ledgers`. Their maps were erased, and their own cell took no key.

**Cause.** A worker's directory named no cluster, so the other cluster's panel looked like a new life.

**Mend.** A worker saves the cell ID at its first join, before it hears a panel, and sends it with every later join. Another cell gives it no incarnation, and so no panel and no collectors.
It waits and logs both IDs, and does not exit, since the cause may be a ledger's missing mount. A directory of 0.3.0 has no ID and would pass for new, so it is refused untouched.

**Test.** `TestAWorkerOfAnotherCellGetsNoIncarnation`, `TestADirectoryKeepsItsCellAndItsOwner` and `TestADirectoryOfTheLastVersionIsRefusedAndLeftAlone`.

**Cost.** A new format for the file `identity`, and one fsync at a directory's first join.

**Read by a non-author**, for a crash in the first write and in the first join. No break was found.
