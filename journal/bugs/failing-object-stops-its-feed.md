# An object that failed, or was slow, stopped its feed for good

**How it showed.** After one flipped bit in SeaweedFS or one bad sector, a feed gave none of its later results (`failing_object_blocks_feed`, `store_bad_sector_blocks_feed`), and other runs' reads failed
(`failing_object_starves_other_runs`). One result of 16 MiB in a slow store did the same (`large_result_in_slow_store_blocks_feed`).

**Cause.** Only a missing or short object counted as damage. A read ended with its reader, after 8 s at most, and SeaweedFS takes 13 s to fail one. One object's reads could take all 32 places.

**Mend.** One object gets 8 places. A read that has run for 2 s goes on when its reader leaves, and the next try joins it. After an I/O error or an HTTP 500, the collector reads the extent record by record.
It gives a record up only when that has kept failing for 10 s, the store has had the cell's ID and taken a write after each failure, and no other kind of error has come. That record is then zeros, which a reader finds damaged.
The verdict is kept for 20 s, so a repair is noticed.

**Test.** `collector/storeread_test.go`.

**Cost.** Up to 128 MiB more in a collector. A feed waits for 12 s at a bad sector, and about 30 s in SeaweedFS, and again at each later reading. A read still has a limit, of 25 s and one more for each 256 KiB.

**Attacked by a non-author, and broken.** The mend brought a wrong answer. A store that gave 500 for a third of its segments for 25 s, while it took writes, made intact results read `result_lost`
(`partial_outage_loses_results`). Now a collector first reads one byte of up to 64 segments of about the same age. If two of them fail, or no fewer fail than are read, that is an outage and the reader waits
(`collector/outage.go`, `TestAnOutageOfPartOfAStoreIsNotDamage`). It costs a listing and those reads for each failing extent, and three objects that are wholly damaged stop their feeds until an operator deletes them.

**Left.** An outage that hits only one or two of those segments gives the same answers as damage, so no rule can tell them apart ([what a feed now does](outage-of-one-object.md)).
The indexing after a repair never gave an object up, which is [now mended](new-life-strands-stored-results.md).
