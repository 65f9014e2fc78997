# Workers promised the memory and processes that they used themselves

**Found by** a model that tested a crowded host, with `kept_output_kills_the_worker`, `commands_use_up_a_pods_processes`, `many_workers_promise_their_own_memory`, `many_workers_promise_their_own_threads`, `large_results_lose_sandboxes_within_their_limits`, `uploads_lose_sandboxes_within_their_limits`.

**How it showed.** Sandboxes within their requests were lost, or the kernel killed their worker.

**Cause.** One fixed margin stood for all of a host's workers, and for all that they hold outside their sandboxes' cgroups.

**Fix.** Kept output beyond 4 MiB, and helpers beyond a sandbox's third call, borrow from what the host has yet to promise (`admission/loans.go`). A create also needs its `max_result_bytes` beyond the default. Each worker beyond the fourth is taken off the supply. A request of over 1 MiB is received only if the memory for it is free.

**Test.** `TestALoanNeverTakesWhatASandboxWasPromised`, `TestOutputIsKeptOnlyAsFarAsTheHostHasRoom`, `TestCommandsAreRefusedOnceTheHostHasNoProcessesForTheirHelpers`, `TestWorkersDoNotPromiseWhatTheyUseThemselves`, `TestASandboxNeedsMemoryForALargeResult`, `TestAWorkerReceivesNoFileThatItsHostHasNoRoomFor`.

**Cost.** A full host keeps less output, and may refuse an upload or a command. Fewer sandboxes with large results fit. Each request of over 10 MiB is followed by a garbage collection.

**What remains.** Holding everything to the books would refuse every upload and every fourth command on a host that is fully promised and mostly idle. So [the largest upload](uploads-take-promised-memory.md) goes by free memory, and a helper may use processes of a sandbox that has under half of its own. Sandboxes that then all go to their limits can still exhaust the host. A sandbox's first 4 MiB of output, and other clusters' workers, are not counted.
