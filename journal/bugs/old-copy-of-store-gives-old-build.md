# While collectors are on an old copy of the store, a create in build:TAG silently runs the image that the tag had before

**Open.** No fix has landed.

**Found by** a model that tested the operator's tools.

**How it shows.** While collectors are on an old copy of the store, a create in build:TAG silently runs the image that the tag had before.

Trigger: a store is moved with two copies, and the collector is started on the new place before the last copy. The tag was built again between the two.
Results of that time get 503, as promised. With --control the last copy comes first.
Promise (D5, R2): a create that is sent after a tagged build has returned gets the new image, and a store that is old gives 503.

**Test.** [`old_copy_of_store_gives_old_build`](../../test/known/operator/old_copy_of_store_gives_old_build.py), which is expected to fail.
