# A store that 0.4.0 had written read as an old copy

**Found by** a model that tested the operator's tools. Its script is `upgrade_from_040_calls_its_store_an_old_copy`. It was never released.

**How it showed.** After the documented upgrade from 0.4.0, the cell stored no result and served no image.

**Cause.** [The check for old copies](results-are-confirmed-into-an-old-copy.md) wants the mark of the ledger's latest segment. After a clean stop that is a segment of notes, and 0.4.0 gave those no mark.

**Fix.** For notes, the object itself will do if the mark is missing.

**Test.** `TestAStoreWhoseLatestNotesHaveNoMarkIsCurrent`.

**Cost.** One listing and two reads for each check, until the cell's next segment.
