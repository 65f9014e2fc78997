# NeMo Gym's SWE agent gives a lost sandbox a reward of 0

**No fix exists in a provider.** [A subclass of the agent](../adapters-as-docker.md#what-is-not-scored) has since mended it.

**Found by** a model that read NeMo Gym 0.4.0. It has no script, since that agent needs Ray and a model's server.

**Cause.** `responses_api_agents/mini_swe_agent_2/app.py` runs each rollout as a Ray task, catches every `Exception` from it, and answers with the reward 0, no output and the error in `metadata`. It does so for its own providers' errors too.
The adapter raises `SandboxLost`, and the agent has no outcome that means "not graded".

**Weighed, and not built.** An error that is no `Exception`, or an exit of the process, would end a worker of Ray's that is not ours, and its caller would still get an `Exception` in the end.

**What a user can do.** Drop the rollouts whose `metadata` has `error`. The SDK's README says so.
