# A removal succeeded with no store

**Found by** models that tested snapshots and the operator's tools. Scripts: `removal_succeeds_without_the_store`.

**How it showed.** `swarmbox images rm` succeeded while the store's mount was missing, and the image ran on.

**Cause.** An empty listing was believed.

**Fix.** Listings of the store are guarded, so the removal gets 503.

**Tests.** `TestARemovalFailsWithoutTheStore`.

**Cost.** None was measured.
