# A file call that the platform held up was blamed on the sandbox

**Found by** a model that tested verdicts, by reading. It had no script.

**How it would show.** After a minute the call got a final 409, "the sandbox's own programs held up the call", though the worker was paused, the sandbox had no CPU, or the caller's link was slow.

**Cause.** The minute was by the wall clock, and only waits for a disk or an image were excused.

**Fix.** It gets 503 if stops, stalls and passing the content on have taken a quarter of the minute, or if the sandbox has no program.

**Test.** `TestAFileCallThatRunsOutOfTimeIsBlamedOnlyOnASandboxThatHadThatTime`. It moves the sandbox's clock. No real minute was tried, and no slow link.

**Cost.** One more read of the tracer's account for each call.

## A stopped helper, or one of the kernel's locks

**Found by** a model that tested the clients, with `stopped_init_is_blamed_on_the_sandbox`. Neither wait is a stall or a traced stop, so a sandbox whose only program was `sleep` got the 409.

**Fix.** The 409 also needs a thread of the sandbox that is runnable, or is in `splice` or `sendfile`. The test has that case, and the script says ok.

**Still open.** A sandbox that computes during such a wait is blamed for it: `busy_sandbox_is_blamed_for_a_stopped_init`.
