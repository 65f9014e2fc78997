# Collectors confirm new results into an old copy of the store, even while they give 503 because it "may be an old copy". Those results are gone once the right store is back

**Open.** No fix has landed.

**Found by** a model that tested the operator's tools.

**How it shows.** Collectors confirm new results into an old copy of the store, even while they give 503 because it "may be an old copy". Those results are gone once the right store is back.

Trigger: an old copy is mounted in the store's place for a few seconds, with no balancer. The operator then does as the error says, and brings the right store back.
With --control the wrong mount is an empty one. This is close to K10 of the known bugs.
Promise (R1, R2, O6): a recorded result is stored, and a store that is old gives 503.

**Test.** [`results_are_confirmed_into_an_old_copy`](../../test/known/operator/results_are_confirmed_into_an_old_copy.py), which is expected to fail.
