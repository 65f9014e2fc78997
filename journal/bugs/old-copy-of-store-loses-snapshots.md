# A stored snapshot is lost for good if anyone asks for it while collectors are on an old copy of the store

**Open.** No fix has landed.

**Found by** a model that tested the operator's tools.

**How it shows.** A stored snapshot is lost for good if anyone asks for it while collectors are on an old copy of the store.

Trigger: a store is moved with two copies, and the collector is started on the new place before the last copy. Results then get 503, as promised.
The operator sees that, stops the collector, makes the last copy and starts it again. No object was ever deleted or damaged.
With --control the last copy comes first.
Promise (R2, N3): a store that is old gives 503, and a stored snapshot outlives every node.

**Test.** [`old_copy_of_store_loses_snapshots`](../../test/known/operator/old_copy_of_store_loses_snapshots.py), which is expected to fail.
