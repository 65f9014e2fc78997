# A worker emptied the store's folder of images

**Found by** models that tested snapshots and the operator's tools. Scripts: `worker_deletes_the_stores_snapshots`.

**How it showed.** A worker whose `--dir` was also the collectors' `--store` deleted every snapshot, build and image when it restarted.

**Cause.** Its cache removed whatever it did not know in its folder.

**Fix.** The cache removes only its own files.

**Tests.** `TestAWorkerLeavesOthersFilesInItsFolderOfImages`.

**Cost.** None.
