# A cap was passed in a short cut

**Who found it.** A model that tested tenants.

**How it showed.** `cap_is_passed_in_a_short_cut`. With workers cut from their ledger for 3 s, a tenant with a cap of 10 came to hold 75 sandboxes.

**Cause.** A scheduler stopped counting its own creates once it had a newer digest, however old their workers' news in that digest was.

**Fix.** A digest has, for each worker, the low bits of the sequence number below which it has published everything. A scheduler counts a create until that mark has passed it, or the worker must have fenced itself.

**Test.** `TestACapHoldsWhileWorkersNewsIsLate` and `TestASandboxIsUnpublishedUntilItsWorkersMarkHasPassedIt`.

**Cost.** Two bytes a worker in each digest, in a cluster with tenants. A sandbox counts twice while an earlier one holds back its worker's mark.

**Options passed over.** Dating a digest by its oldest worker would let one dead worker stop every capped tenant. An age for each worker would count a sandbox twice for up to a second, since its publish can come before the create's answer.
