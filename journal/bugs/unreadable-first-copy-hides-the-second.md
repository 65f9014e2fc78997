# An unreadable record hid its sound second copy

**Found by** a model that read the code.

**How it showed.** While the first copy of its record gave an I/O error, a snapshot or a built image got 503.

**Cause.** `firstCopy` went on only past a copy that was missing or failed its checksum.

**Fix.** It also goes on after an error that may be damage. If the second copy is of no use, that error is the answer, so nothing is called lost.

**Test.** `TestASnapshotIsFoundThoughItsFirstRecordCannotBeRead`.

**A bug that this brought,** found by a model that read the fix (`tag_goes_back_on_one_500`). A late write can leave an earlier build in a tag's second copy, and one error then gave that build.
So a built image still gets 503 meanwhile (`TestATagDoesNotGoBackWhileItsFirstCopyCannotBeRead`).

**Cost.** None.
