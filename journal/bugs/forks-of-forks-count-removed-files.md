# A chain of forks could not be snapshotted

**Found by** a model that tested snapshots. Scripts: `forks_of_forks_cannot_be_snapshotted`.

**How it showed.** With 16,000 files, generation 8 had "too many files".

**Cause.** The limit on a tree's memory counted all that any layer ever had. So did the test of an image's size against the cache.

**Fix.** At the limit the tree counts what still has a name. A snapshot may be larger than the cache, unless `whole_image` is set.

**Tests.** `TestOnlyFilesThatStillHaveANameCountTowardsTheLimit`.

**Cost.** A walk of the tree each time it reaches the limit.

**Left.** The time to compose and the 16 TiB of addresses still add up over all layers. Both are documented limits that give 400. Lifting them takes merging layers.
