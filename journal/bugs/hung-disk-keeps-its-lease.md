# A worker whose disk hung kept its readers waiting for ever

**Found by** a model that tested the core. Scripts: `hung_disk_keeps_ended_sandboxes_running`.

**How it showed.** An exit, a timeout and a kill still read `running` after 150 s.

**Cause.** [The fix for failed disks](failed-disk-keeps-its-lease.md) counted only `EIO` and `EROFS`. A write that never returns gives no error.

**Fix.** A write that has not returned in two minutes ends the lease too. Time in which the worker was paused does not count. Every error but a shortage of room, descriptors or memory now counts as a failure.

**Tests.** `TestADiskThatHoldsOneWriteIsGivenUpAfterTwoMinutes`.

**Cost.** A hang of over two minutes loses that worker's live sandboxes. Its process stays until the write returns.
