# A worker waited 10 s for another worker's sandboxes

**How it showed.** *everything-at-once* broke `P3.retry-finds` and `P5.answered`. After the power loss one witness joined 10 s late and logged nothing, so the cell took no key until just after its 10 s were up.

**Cause.** That worker had no dock, and tried the first that was free. Another test's worker had been killed there, and its sandbox's 125 processes were still dying a quarter of an hour later.
The newcomer waited 10 s for them, and then took the next dock. A worker that stopped waited as long, in its sweep.

**Mend.** A worker waits 1 s for sandboxes that are not its own (`othersDyingTime`). It still takes no dock that has a live process, and still outwaits its own.

**Test.** `TestAWorkerDoesNotOutwaitAnotherWorkersSandboxes`. *everything-at-once* then passed, and served 3.9 s after the power loss. Those processes may have gone by then.

**Cost.** New workers that start just after others were killed may make new cgroups, where they would have waited and used the old ones. That has not been timed on a full host.

**Also seen.** With one of its three witnesses away after a power loss, the cell took no key for over 10 s. [That was mended later](silent-witness-delays-a-restart.md).

**Attacked by a non-author.** Only by reading, which found nothing.
