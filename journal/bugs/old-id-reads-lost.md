# After a rebuild, an ID that had expired long ago read `lost`

**How it showed.** `idle_workers_old_id_reads_lost`: a worker had had no sandbox for about `--result-retention`.
The same happened on a busy worker, for the IDs that followed an abandoned candidate or a sandbox that ran for that long.

**Cause.** Notes are swept as results are. Those of an idle or ended incarnation were not renewed, and a renewed note said only that all had expired below the first that had not.

**Mend.** A life renews the notes of each incarnation that it remembers, three times in each result retention. A renewed note says that all have expired below the settled mark, and lists the exceptions.
If a new life finds no notes, result or key of an incarnation, its IDs get 503, as those of an unknown one do.

**Test.** `TestWhatExpiredLongAgoStaysExpiredThoughItsFirstNotesAreGone`, `TestAnExceptionInOneNoteExpiresByAnother`, `TestNothingReadsLostOfAnIncarnationThatOnlyItsWorkerRemembers`.

**Cost.** An idle cell's store always has a few small objects. The simulation demanded an empty one, and now [allows recent notes](../replaced-tests.md).

**A non-author** found two more ways for notes to go too soon. If `--result-retention` was shorter than `--retention`, an exit outlasted its segment and its note, and read `lost` after a rebuild.
A renewal now names the exits too, so it gets 503 (`TestAnExitThatOutlastsItsResultAndItsFirstNotesDoesNotReadLost`).
And after a second repair, an old ID read `lost` if only the second life's notes were left. Those now repeat the first life's mark (`TestAnOldIDStaysExpiredWhenOnlyTheNextLifesNotesAreLeft`).

**The rest of that.** An ID above the mark still read `lost` after a second repair, whether it had expired out of order, had expired in the second life, or had exited with its result missing.
A life now renews the notes of earlier lives' incarnations too, with all that it knows of them (`TestWhatAnEarlierLifeKnewOutlastsItsNotes`). That costs three more notes of each in a result retention, for 7 days.
