# A collector used an empty or a different store

**How it showed.** Results and indexes were confirmed in an empty bucket or beneath a missing mount (`empty_bucket_loses_results`, `empty_bucket_takes_the_index`, `idle_cell_stores_beneath_missing_mount`,
`new_cell_stores_beneath_missing_mount`). Intact results read `result_lost` (`s3_without_cells_folder_loses_results`, `collectors_on_two_directories_lose_results`).

**Cause.** The only check was that a write into the cell's folder failed. S3 has no folders, and a collector made the folder again when the ledger kept no segment.

**Mend.** Every use of the store, for images too, goes through `guardedStore`. It looks for the object that is named after the cell ID: after a write, around a listing, before a delete, and twice for a read that came up short.
A segment is also read back after that check, since the right store may have returned just after the write. Only a cell's first start makes its folder or its ID.
The ID is in the same folder as the segments, so that nothing can take those away and leave it. That folder is now `cell-N` for ever, and a segment's name says which life wrote it.

**Test.** `collector/identity_test.go`, *store-comes-back-empty*, and *s3-store-comes-back-empty* in the soak.

**Cost.** Two reads of one byte for each segment, and one for each delete and each chunk of an image.

**Left.** An old copy of the store has the ID too.

**Attacked by a non-author, and broken.** One flipped bit in the cell ID's own object stopped every write to SeaweedFS (`failing_cell_id_stops_the_store`). Only its name counts, so the guard now looks in a listing
if the read fails as damage does, or takes over a second (`TestACellIDThatCannotBeReadCountsIfItIsListed`). Each check then costs that second, until the object is written again.
The old copy is [now mended](old-copy-of-store.md).

**The marks of foundings, attacked by a non-author.** A collector listed them once for each founding. One that was cut off through a rebuild, and then heard the old disks again, never told them of it.
It now lists them again after 10 s without its ledger (`TestTheFoundingsAreListedAgainAfterTheLedgerWasAway`).
