# A new life stranded stored results, and then deleted them

**How it showed.** `accepted_loss_deletes_stored_results` and `rebuilt_cell_strands_stored_results`: results that had been read left the feed after either repair. After an accepted loss, their segments were swept ten minutes later.

**Cause.** Only the ledger's log indexed a segment, and the sweep took any segment that the log lacked for an uncommitted one.

**Mend.** Each life has its own folder, which is part of a segment's name. A segment ends with its own index, which names each result's worker. In a new life the collectors read
every segment of another folder, check each result's checksum, and commit it again (`collector/reindex.go`, `state/reindex.go`). The duty is in the log, so it outlasts restarts.
A segment whose index is damaged gives what its intact results say of themselves. The sweep deletes an earlier life's segment only if the ledger lists it by name as indexed and then expired.
A result that is well past the retention of its status gets a place in the feed and one bit, and no record.

**Test.** `TestAnEarlierLifesSegmentIsDeletedOnlyOnceItHasBeenIndexedAndHasExpired`, `TestANewLifeCountsEachResultOfTheStoreAndTheSpoolsOnce`, `TestAnOldResultReturnsToTheFeedWithoutARecord`,
`TestASegmentGivesItsIntactResultsWhateverIsDamaged`, `TestACollectorIndexesEarlierLivesAgain`, and `TestPromisesOutliveACellsLives`.

**Cost.** The segment format changed, and grows by about 80 bytes and the labels for each result. A repair reads the cell's whole store once: over a terabyte for a day of a full-size cell, which [takes about 90 minutes](repair-fills-ledger.md).
Nothing is called lost meanwhile. The results are kept for a whole retention again.

**A non-author's attack** found three bugs in this mend.

- *A result could be acknowledged and never counted.* A collector that was still writing a segment of the last life could have it indexed again in part. Its own commit then found the name
  in the log, counted nothing and succeeded, so the worker deleted its copy. A commit of another life's segment now always fails, and the worker ships again
  (`TestASegmentThatWasIndexedWhileItWasBeingWrittenIsNotAcknowledged`).
- *One bad sector held a repair up for ever.* Lists got 503, no loss reached a feed, and the segment's intact results never came. A segment that fails is now read by sectors, and its index is enough.
  If that too keeps failing for 30 s, the cell goes on without it
  (`TestABadSectorDoesNotKeepASegmentFromBeingIndexedAgain`, `TestACellGoesOnWithoutASegmentThatKeepsFailingAndTakesItLater`).
- *A segment that was missing during the one listing was never indexed*, as when a store is still being restored. For 7 days the ledger now takes any segment that it lacks, and a collector looks again after each sweep
  (`TestASegmentThatTurnsUpLateStillCounts`). That costs a second listing for each sweep, while the store has segments of an earlier life. A late segment's sandboxes may already read `lost`.

With `--long`, the reproduction still had both segments after 672 s. Six runs of three repairs in a row, each followed at once by a restart of the collector, a ledger node or a worker, kept all 300 results exactly once, with their statuses and keys.
`TestASecondRepairDuringTheIndexingCountsEachResultOnce` has the moment that those runs can only hit by luck.
