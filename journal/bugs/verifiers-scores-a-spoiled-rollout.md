# verifiers scored a spoiled rollout, or could run none

**Found by** a model that tested the clients. Scripts: `verifiers_scores_a_lost_sandbox_as_no_answer`, `verifiers_scores_a_frozen_agent_as_too_slow`, `verifiers_needs_the_workers_loopback`.

**How it showed.** A right answer got 0 if its sandbox was lost before the grader read it, or was frozen and its reward came from the trace alone. With only the tunnel's address permitted, every rollout was refused.

**Cause.** verifiers takes a read's `SandboxError` for a missing file, and a grader need not call the sandbox at all. Its routes include a relay inside the sandbox, which the adapter took for the worker's loopback.

**Fix.** A spoiled read raises another class. At teardown, which comes before the trace is returned, a spoiled sandbox fails its rollout. Routes to ports that listen inside are left out.

**Test.** `test_verifiers`, of `make frameworks`. `make test` does not install verifiers.

**Cost.** One more command for each change of network. The adapter finds its rollout in verifiers' set of live ones. A rollout that only borrows a sandbox ends before the teardown, so only its own calls can fail it.
