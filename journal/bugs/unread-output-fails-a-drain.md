# Output that nobody read failed a drain

**Found by** a model that tested the core. Scripts: `drain_fails_with_nothing_lost`.

**How it showed.** An empty worker waited out `--drain-timeout 25s`, and exited 1 with "0 live sandboxes are lost".

**Cause.** A drain had begun to wait for commands' unread output, which is kept for a minute. The timeout treated that wait like one for results.

**Fix.** At its timeout, a worker that has nothing else left gives that output up and leaves cleanly.

**Tests.** `TestOutputThatNobodyReadsDoesNotFailADrain`.

**Cost.** That drain ends up to a publish after its timeout.
