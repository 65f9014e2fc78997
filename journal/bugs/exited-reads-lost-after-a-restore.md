# `exited` became `lost` after a ledger and its store were restored

**Found by** a model that tested the operator's tools: `exited_reads_lost_after_restore`.

**How it showed.** Ten sandboxes had read `exited` after the backup. After the restore they read `lost`.

**Cause.** A worker that is back with no news was taken as proof that the rest of its sandboxes were lost. It had shipped their results to a store that has since gone back.

**Fix.** A worker remembers its last 16,000 or so acknowledged exits, and gives them as it joins. A new life takes them as it takes the exits in notes, so those sandboxes get 503, and reach their feeds as losses.

**Test.** `TestASandboxThatItsWorkerSawExitNeverReadsLostThoughTheStoreWentBackToo`.

**Cost.** Up to 5 KB in a join. One small write after each publish that has an exit. Older exits, and those that a power cut takes, can still read `lost`.

**What failed.** At first the list was in memory, and only of the last incarnation. So a restart forgot it, and a model that tested the core found that one lost lease did too (`exited_reads_lost_after_a_fence_and_a_restore`).
It is now in the worker's directory, and spans 8 incarnations: `TestAnAcknowledgedExitOutlivesARestartAndLaterIncarnations`.

**What lost.** To doubt every sandbox that a worker does not name as lost. One that has restarted names none, so all that it was running would get 503 after any repair.
