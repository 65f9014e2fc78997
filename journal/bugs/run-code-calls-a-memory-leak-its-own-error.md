# With no `memory_limit_MB`, code that allocates for ever gets `SandboxError` from /run_code, and not `Failed`

**Open.** No fix has landed.

**Found by** a model that tested the fixes of other bugs.

**How it shows.** With no `memory_limit_MB`, code that allocates for ever gets `SandboxError` from /run_code, and not `Failed`.

**Test.** [`run_code_calls_a_memory_leak_its_own_error`](../../test/known/adapters/run_code_calls_a_memory_leak_its_own_error.py), which is expected to fail.
