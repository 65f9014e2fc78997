# The largest sandbox never started beside idle workers

**Found by** a model that tested the core. Scripts: `largest_sandbox_never_starts_beside_idle_workers`.

**How it showed.** Eight idle workers each declared 7,680 MiB, and a create of 7,648 got 429 for all 30 s of retries. 687ab01f ran it.

**Cause.** Admission had begun to subtract what workers use themselves, and the declared capacity had not.

**Fix.** Such a sandbox takes all that is left, and so has the host to itself.

**Tests.** `TestWorkersDoNotPromiseWhatTheyUseThemselves`.

**Cost.** Beside it the workers live on the host's margin, a sixteenth of its memory. If they need more and it uses all that it asked for, it can be lost. Where workers take over half of the host, it is still refused.
