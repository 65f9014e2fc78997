# In a slow store, a lost snapshot never read `lost`

**Found by** a model that tested the operator's tools: `lost_snapshot_never_reads_lost_in_a_slow_store`.

**How it showed.** At 0.3 s a request, its state got 503 for ever.

**Cause.** The doubt and the tombstone had to be written within one call of 4 s. [The guard against old copies](results-are-confirmed-into-an-old-copy.md) made that worse, since the doubt waited for a stamp.

**Fix.** A burial goes on after its call has ended, and the next call finds the tombstone. A doubt has no stamp. It costs nothing.

**Test.** `TestASnapshotIsLostOrDeletedThoughThatOutlastsEveryCall`.
