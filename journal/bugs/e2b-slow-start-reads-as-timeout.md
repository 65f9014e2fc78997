# A stall before an E2B command's start reads as a timeout

**This is mended for the default `request_timeout`, and open for one below 50 s.**

**Found by** a model that tested the clients. Script: `sdk_e2b_paused_worker_reads_as_timeout`.

**How it showed.** With `request_timeout=2` and a worker paused for 4 s, the async SDK raised `TimeoutException` for a command that had not run.

**Cause.** The SDK waits that long for a call's first event, which must be the start and have the process ID. It does not send that timeout.

**Fix.** A start that takes 50 s fails as the platform's fault, whatever the command's timeout and `--retry-for`.

**Test.** `TestAStartFailsAsThePlatformsBeforeTheSDKsGiveUpOnIt`.

**Cost.** A `--retry-for` of over 50 s no longer holds for a command's start.

**Why the rest is open.** The request is the same for every `request_timeout`, so whatever the proxy does early, it does to every caller. Two ways were weighed, and neither was built.

- Failing early would fail everybody's commands in each stall of a second or two.
- Sending the start early, with a made-up process ID, would say that a background command runs when it may never start. `kill PID` in the sandbox, and other proxies, would miss it.

A real ID that is chosen before the start would cure only the second half of that.
