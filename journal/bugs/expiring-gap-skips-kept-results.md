# A feed gives up a result that is still kept and readable, because an older one in the same unreadable stretch has expired

**Open.** No fix has landed.

**Found by** a model that tested the core.

**How it shows.** A feed gives up a result that is still kept and readable, because an older one in the same unreadable stretch has expired.

Trigger: two results are stored 25 s apart, and the store fails both their objects while a reader passes. Once the first has
expired the store is mended. The reader's cursor gets 410, and the cursor in that answer never gives the second.
In the control only the second object fails.

**Test.** [`expiring_gap_skips_kept_results`](../../test/known/core/expiring_gap_skips_kept_results.py), which is expected to fail.
