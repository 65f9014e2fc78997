# A new life stranded stored results, and then deleted them

**How it showed.** `accepted_loss_deletes_stored_results` and `rebuilt_cell_strands_stored_results`: results that had been read left the feed after either repair. After an accepted loss, their segments were swept ten minutes later.

**Cause.** Only the ledger's log indexed a segment, and the sweep took any segment that the log lacked for an uncommitted one.

**Mend.** Each life has its own folder, which is part of a segment's name. A segment ends with its own index, which names each result's worker. In a new life the collectors read
every segment of another folder, check each result's checksum, and commit it again (`collector/reindex.go`, `state/reindex.go`). The duty is in the log, so it outlasts restarts.
A segment whose index is damaged gives what its intact results say of themselves. The sweep deletes an earlier life's segment only if the ledger lists it by name as indexed and then expired.
A result that is well past the retention of its status gets a place in the feed and one bit, and no record.

**Test.** `TestAnEarlierLifesSegmentIsDeletedOnlyOnceItHasBeenIndexedAndHasExpired`, `TestANewLifeCountsEachResultOfTheStoreAndTheSpoolsOnce`, `TestAnOldResultReturnsToTheFeedWithoutARecord`,
`TestASegmentGivesItsIntactResultsWhateverIsDamaged`, `TestACollectorIndexesEarlierLivesAgain`, and `TestPromisesOutliveACellsLives`.

**Cost.** The segment format changed, and grows by about 80 bytes and the labels for each result. A repair reads the cell's whole store once: over a terabyte for a day of a full-size cell, which has not been timed.
Nothing is called lost meanwhile. The results are kept for a whole retention again. A segment that is missing during that one listing is neither indexed nor ever deleted.
