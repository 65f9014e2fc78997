# A dead worker's sandbox took over 20 minutes to die

**How it showed.** A worker was killed, and 125 processes of its sandbox [were still dying](worker-waits-for-anothers-sandboxes.md) 19 minutes later, throttled by their CPU quota. That worker could not have restarted meanwhile.

**Cause.** A worker lifts the quota of a sandbox that is slow to die. Nobody did so for a worker that was dead.

**Mend.** Whoever waits for a dock to be empty lifts the quotas of its throttled cgroups after 1 s: the worker when it returns, a new one, or a sweep.

**Test.** `TestTheQuotaOfADeadWorkersSandboxIsLifted`.

**Cost.** Those deaths use all the CPU that their weight gives them. If no worker starts or stops on the host, they stay slow, but then nothing waits for them, and none of their code runs.
