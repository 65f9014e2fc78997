# Commands stayed on a scheduler that reached no worker

**Found by** a model that tested the clients. Script: `sdk_commands_wait_on_a_deaf_scheduler`.

**How it showed.** One of two schedulers was cut from the workers. A Python `exec` of `true` took 15 s, and E2B's failed at its timeout of 8 s.

**Cause.** Such a scheduler answers pings, and [only creates](deaf-scheduler-holds-creates.md) compared it with others.

**Fix.** Once a call on a sandbox is half a second late, both clients inspect that sandbox. A scheduler that twice gives no answer, while another answers promptly in between, is left for 5 s.
A stalled worker answers through none, so then no call moves.

**Tests.** `TestACallLeavesASchedulerOnlyIfAnotherReachesItsSandbox`, and the SDK's test of that name.

**Cost.** While it has a slow call, a client with several schedulers sends each up to two inspections a second. In Python a command that runs for long counts as slow.
In a long cut the scheduler is tried again and again, and each time some calls wait for 2 or 3 s.

**Left.** A file's write is never sent twice at once, so one that is already with that scheduler waits for its timeout.

**Not chosen.** The evidence that creates use. It counts only offers, and misses a cut from one worker.
