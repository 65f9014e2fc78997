# A worker whose disk had failed kept its readers waiting for ever

**Found by** a model that tested the core, with `failed_disk_keeps_ended_sandboxes_running`, `failed_disk_never_reports_a_lost_result`.

**How it showed.** Sandboxes that had ended read `running` for as long as anyone looked. A result in the spool was neither stored nor `result_lost`.

**Cause.** The spool retried without bound, and the worker kept its lease.

**Fix.** After a minute in which every write, or every read, of the spool has given EIO or EROFS, the worker exits with an error. Its ledger then reports the losses.

**Test.** `TestADiskIsGivenUpOnlyAfterAMinuteOfErrors`.

**Cost.** Its live sandboxes are lost. None of them could have had a result.

**What remains.** A disk that is full is still waited for. [One that hangs](hung-disk-keeps-its-lease.md) was too.
