# `exited` became `lost` after a ledger and its store were restored

**Found by** a model that tested the operator's tools: `exited_reads_lost_after_restore`.

**How it showed.** Ten sandboxes had read `exited` after the backup. After the restore they read `lost`.

**Cause.** A worker that is back with no news was taken as proof that the rest of its sandboxes were lost. It had shipped their results to a store that has since gone back.

**Fix.** A worker remembers its last 16,000 or so acknowledged exits, and gives them as it joins. A new life takes them as it takes the exits in notes, so those sandboxes get 503, and reach their feeds as losses.

**Test.** `TestASandboxThatItsWorkerSawExitNeverReadsLostThoughTheStoreWentBackToo`.

**Cost.** Up to 5 KB in a join. The list is in memory, and is only of the last incarnation. If the worker has restarted too, nothing is left that knows of those exits.

**What lost.** To doubt every sandbox that a worker does not name as lost. One that has restarted names none, so all that it was running would get 503 after any repair.
