# A hostile worker answered for a dead one

**How it showed.** `worker_at_dead_workers_address_forges_commands`: it was sent a sandbox's files, and forged its commands' answers.

**Cause.** A scheduler checked only that the node at an address was some worker.

**Mend.** `rpc.Target` names the worker, and no call is sent unless its certificate bears that name. That covers commands, files, ports, kills, drains and offers.

**Test.** `TestOnlyTheWorkerThatACallIsMeantForGetsIt`.

**Cost.** None. Workers that share a certificate can still answer for each other.

**A non-author** read the scheduler's calls to workers, and ran the siege and the `worker_*` reproductions. Nothing broke.
