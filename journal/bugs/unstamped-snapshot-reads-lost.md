# A snapshot that was stored during a cut reads lost in an old copy (open)

**Who found it.** A model that tested the core, with `unstamped_snapshot_is_lost_in_an_old_copy`, in two runs of two.

**Cause,** by reading. A collector waits only 2 s for its ledger to commit the store's stamp, and keeps no proof otherwise, so a copy from before passes as current. The scheduler's cache then keeps the loss.

**Fix.** None has been tried yet.

**Test.** That script, which is expected to fail.
