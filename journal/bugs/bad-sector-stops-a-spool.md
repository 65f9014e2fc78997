# One bad sector stopped a whole spool

**How it showed.** `spool_bad_sector`: one block went bad under one result. None of the other 50 was stored, and the worker would not start again.

**Cause.** The log passed over wrong bytes, but not over a read that failed.

**Mend.** After an error, `wal` reads the range block by block, three times each. A block that still fails is damage, even at the log's end, so a witness or a ledger replica
copies from its peers. A spool passes over it only once the file has failed for 10 s, and then keeps the file, so that the next start tries it again.

**Test.** `TestABadBlockCostsOnlyItsOwnRecords` and `TestAnUnreadableTailIsDamage`.

**Cost.** Each file with a bad block holds shipping up for 10 s, and stays on the disk.

**A non-author's attack.** The mend had brought a bug: a whole disk that gave errors for over 10 s had its intact results passed over, to read `result_lost`.
A block is now passed over only if it still fails after the disk has synced a small file, or has said that it is full (`TestADiskThatIsAwayForLongCostsNothing`).
So a disk that has both a bad block and stopped taking writes holds its spool up, as it did before. One that takes writes while all its reads fail still counts as having bad blocks.
