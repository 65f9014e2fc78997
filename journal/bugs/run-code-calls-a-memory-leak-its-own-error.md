# `/run_code` called a memory leak its own error

**Found by** a model that tested [the fix of another bug](run-code-scores-an-unset-limit.md). Script: `run_code_calls_a_memory_leak_its_own_error`.

**How it showed.** With no `memory_limit_MB`, code that allocates for ever got `SandboxError`, and not `Failed`.

**Cause.** No limit of ours was to be scored, and a leak reaches every limit.

**Fix.** SandboxFusion's own isolation gives such code 4 GiB (`sandbox/runners/base.py`), so its callers already score that limit. The code runs a third time with 4 GiB, and that run's outcome is the answer.

**Test.** `TestCodeThatAllocatesForEverFailsAtSandboxFusionsLimit`.

**Cost.** A leak runs three times. A cluster with no worker of 4 GiB still answers `SandboxError`.

**Not chosen.** Going on up to a whole worker's memory. One leak would then wait for a worker to empty.
