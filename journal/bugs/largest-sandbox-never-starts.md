# The largest sandbox never started beside idle workers

**Found by** a model that tested the core. Scripts: `largest_sandbox_never_starts_beside_idle_workers`.

**How it showed.** Eight idle workers each declared 7,680 MiB, and a create of 7,648 got 429 for all 30 s of retries. 687ab01f ran it.

**Cause.** Admission had begun to subtract what workers use themselves, and the declared capacity had not.

**Fix.** A sandbox is booked at its whole request. One that is alone on its host may also take the half of the margin that is lent, which is a thirtieth of the memory and at least 128 MiB.

**What failed.** The first fix booked such a sandbox at whatever was left, down to half of the host. So the host admitted more memory than it had, and could lose a sandbox within its request.

**Tests.** `TestWorkersDoNotPromiseWhatTheyUseThemselves`, `TestOnlyASandboxThatIsAloneOnItsHostTakesFromTheMargin`.

**Cost.** Where the workers beyond the fourth use more than that half, a sandbox near their declared size does not fit, and gets 429.
