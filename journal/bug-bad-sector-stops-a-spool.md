# One bad sector stopped a whole spool

**How it showed.** `spool_bad_sector`: one block went bad under one result. None of the other 50 was stored, and the worker would not start again.

**Cause.** The log passed over wrong bytes, but not over a read that failed.

**Mend.** After an error, `wal` reads the range block by block, three times each. A block that still fails is damage, even at the log's end, so a witness or a ledger replica
copies from its peers. A spool passes over it only once the file has failed for 10 s, and then keeps the file, so that the next start tries it again.

**Test.** `TestABadBlockCostsOnlyItsOwnRecords` and `TestAnUnreadableTailIsDamage`.

**Cost.** Each file with a bad block holds shipping up for 10 s, and stays on the disk.
