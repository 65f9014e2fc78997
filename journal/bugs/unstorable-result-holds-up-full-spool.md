# A result that could not be stored held up a full spool

**How it showed.** `unstorable_result_holds_up_full_spool`. By reading, so did a result that the ledger refused.

**Cause.** Both were copied out of the way, to the spool's end or to `spool-refused`. On a full disk the copy failed, and the same batch was sent for ever.

**Mend.** A postponed result is no longer copied. The spool remembers its place, ships what is behind it, and then sends it again (`spool/postponed.go`). The log keeps that one file and deletes later ones, so the disk gets room.
A refused result that cannot be set aside is postponed too.

**Test.** `TestAPostponedResultNeedsNoRoomAndKeepsOnlyItsOwnFile`, `TestPostponedResultsAreSentAgainAloneAndReportedIfDamaged` and `TestARefusedResultThatCannotBeSetAsideBlocksNoOther`.

**Cost.** Such a result keeps up to 4 MiB of shipped ones on the disk. A worker that restarts meanwhile ships those again, logs that its spool has holes, and counts the holes as part of its backlog until it has passed them.

**Attacked by a non-author** with 3,000 random orders of results, postponements, trims, failed trims and power losses. No result was lost, called unreadable, or sent again without a restart, and no file was left.
`TestPostponedResultsOutlastTrimsAndPowerLossesInAnyOrder` runs ten of them.
