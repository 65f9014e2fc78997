# The sweep deleted layers that were in use

**Found by** a model that read [the sweep's fixes](sweep-frees-nothing.md), which caused both cases. Neither was released. They take hours, so they have no script.

**How it showed.** On a simulated clock, a built image lost its layers when the record of its last use gave an I/O error. So did a sandbox that started while the store was full, once its image had expired or been removed.

**Causes.** The sweep took a root that it had read for sound, though it had not learnt whether the root was live, and had marked none of its layers.
And a full store made the holds that it had last longer, but a new sandbox had none.

**Fix.** A root whose last use cannot be read is live. While the store is full, no layer's grace begins, which replaces the longer holds.
Making roots last longer too would not have covered an image that is removed, since a full store takes deletions.

**Tests.** `TestABuiltImageWhoseLastUseCannotBeReadKeepsItsLayers`, `TestASandboxThatStartsWhileTheStoreIsFullKeepsItsLayers`.

**Cost.** An image that expires or is removed while the store is full keeps its layers until 512 KiB have come free.
