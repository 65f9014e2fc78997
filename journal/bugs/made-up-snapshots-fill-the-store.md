# A stranger's made-up snapshots left records in the store

**Found by** a model that reviewed the design. It had no script.

**How it showed.** Each made-up name of a snapshot of another tenant's ended sandbox wrote four objects, two of them for 30 days.

**Cause.** The look-up wrote its tombstone before the caller's tenant was checked.

**Fix.** The tenant is checked first. A sandbox's own tenant still leaves a tombstone for each name that it asks about, since nothing tells a snapshot that was never taken from one that was lost.

**Test.** `TestTenants` in `test/images`.

**Cost.** None.
