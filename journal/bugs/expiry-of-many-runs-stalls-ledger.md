# The expiry of many runs stalled the ledger

**How it showed.** `expiry_of_many_runs_stalls_ledger`. One entry took 7 to 11 s to apply.

**Cause.** Each expiry walked, sorted and dropped every idle run.

**Mend.** Idle runs are kept in order. An entry drops at most 65,536 records and as many runs, and the leader proposes another while more are due. All are marked as expired at once.
A checkpoint has runs in order of name, which is quicker to restore.

**Test.** `TestOneEntryDropsOnlySoManyRunsAndTheNextDropsTheRest`.

**Cost.** A tree of the idle runs, of 16 bytes each.

**Attacked** by a non-author. That test passed with either bound taken out, and without the leader's next entry. `TestRecordsAndRunsAreEachDroppedInPartsWithoutWaitingForTheNextExpiry` fails for each of the three.
