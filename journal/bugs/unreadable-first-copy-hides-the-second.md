# An unreadable record hid its sound second copy

**Found by** a model that read the code.

**How it showed.** While the first copy of its record gave an I/O error, a snapshot or a built image got 503.

**Cause.** `firstCopy` went on only past a copy that was missing or failed its checksum.

**Fix.** It also goes on after an error that may be damage. If the second copy is of no use, that error is the answer, so nothing is called lost.

**Test.** `TestASnapshotIsFoundThoughItsFirstRecordCannotBeRead`.

**Cost.** If a move of a tag fails between its two writes and is not retried, such an error gives the image from before that move.
