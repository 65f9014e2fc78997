# Four tests of images raced the worker's background fill

**Found by** a model that reviewed the replacement of `TestWhatWasReadFirstIsFetchedBeforeALaterStart`, which had failed in this way.

**Cause.** A worker fetches the rest of an image 5 s after a launch. `TestAnImageIsReadOnDemandAndThenFetchedWhole` had to measure the cache before that.
`TestAnOutageOfTheStoreIsAStallAndNoTimeout`, `TestNoCreateIsAcceptedBehindADeviceFullOfHungReads` and `TestTheFenceKillsASandboxWhoseReadHangs` had to take the store away before it.

**Fix.** The last three keep their assertions, on a worker whose disk is too small for a fill. The new `TestAnImageIsReadOnDemand` has the first one's bound of 3 MiB on such a worker, and also bounds the cache after a read.
The first now bounds what was fetched when the image was ready, and the cache within 5 s of that.

**Test.** All passed five times with the race detector, on four busy cores. None of the four was seen to fail before.
