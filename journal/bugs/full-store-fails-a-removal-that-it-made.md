# A full store failed a removal that it had made

**Found by** a model that tested the fixes to the store. Its script is `full_store_fails_a_removal_that_it_made`. It was never released.

**How it showed.** The image was gone, but the call got 503 while the store was full, and then 404.

**Cause.** [A removal's key](late-removal-undoes-a-pull.md) is written after its deletions, and a failure of that write failed the call.

**Fix.** The write is tried for about 3 s, and the call then gives its true answer anyway. Writing the key first would have allowed no removal from a full store.

**Test.** `TestARemovalFromAFullStoreSucceeds`.

**Cost.** A removal that is made while the store takes no write has no protection from its own late copy.
