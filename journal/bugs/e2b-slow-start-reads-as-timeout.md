# A stall before an E2B command's start reads as a timeout

**This is mended for the default `request_timeout`, and open for one below 50 s.**

**Found by** a model that tested the clients. Script: `sdk_e2b_paused_worker_reads_as_timeout`.

**How it showed.** With `request_timeout=2` and a worker paused for 4 s, the async SDK raised `TimeoutException` for a command that had not run.

**Cause.** The SDK waits that long for a call's first event, which must be the start and have the process ID. It does not send that timeout.

**Fix.** A start that takes 50 s fails as the platform's fault, whatever the command's timeout and `--retry-for`.

**Test.** `TestAStartFailsAsThePlatformsBeforeTheSDKsGiveUpOnIt`.

**Cost.** A `--retry-for` of over 50 s no longer holds for a command's start.

**Why no proxy can mend the rest.** This is from the source of E2B's Python SDK 2.68.1.

- `first_event` in `envd/client_async` raises `TimeoutException` by its own timer. Headers do not stop that timer, and only the stream's first message or its end does.
- `_start` sends the command's `timeout` and a constant interval for keepalives. So the request is the same for every `request_timeout`, and the proxy would have to answer every caller before the shortest.
- `extract_start_pid` raises `SandboxException` for any first message but a start, so a keepalive is a failure too.

A proxy that has not heard from the worker can therefore only fail the call, or say that the command has started.

- Failing early would fail everybody's commands in each short stall, or while the client leaves a scheduler that hangs.
- A start that is made up would tell a caller with default settings that a background command runs when it may never start. Its process ID would be wrong for `kill PID` in the sandbox, and for other proxies. A real ID that is chosen before the start would cure only that second half.

Either gives callers with default settings a new failure or a wrong answer, to spare one that has set its own limit. That caller's command is abandoned when it hangs up. The synchronous SDK does not apply `request_timeout` to this call.
