# A feed skipped a kept result when an older unreadable one expired

**Found by** a model that tested the core: `expiring_gap_skips_kept_results`.

**How it showed.** Two results were stored 25 s apart, and the store failed both while a reader passed. After the first had expired, the store was mended. The reader got 410, and the cursor in that answer never gave the second.

**Cause.** A cursor keeps a stretch of unreadable results as one gap. The ledger said only that the gap's start had expired, and the scheduler dropped all of it.

**Fix.** The ledger says how far its feed has expired, and the gap goes on from there.

**Test.** `TestAGapGivesUpOnlyWhatHasExpired`.

**Cost.** A long stretch that stays unreadable gives a 410 for each step of its expiry, and not just one.
