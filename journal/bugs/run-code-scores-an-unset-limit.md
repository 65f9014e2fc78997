# `/run_code` scored a limit of memory that nobody set

**Found by** a model that tested the clients. Scripts: `run_code_scores_a_memory_limit_nobody_set`.

**How it showed.** With `memory_limit_MB: -1`, a right program of 700 MiB was `Failed`.

**Cause.** No limit became the default of 512 MiB.

**Fix.** Such code runs again with 2 GiB. At first more than that gave `SandboxError`, which [let a leak escape](run-code-calls-a-memory-leak-its-own-error.md).

**Tests.** `test_no_limit_that_nobody_set_is_scored`.

**Cost.** It runs twice. Reserving 2 GiB for every call would have quartered a worker's density.
