# Ctrl-C just as a blocking `spawn` or `start` returned left it running

**How it showed.** By reading, and then in the tests below: the caller got `KeyboardInterrupt`, and a command or a sandbox ran on under a key that it never saw.

**Cause.** The blocking API answers Ctrl-C by cancelling the task on its loop, which then cleans up. A task that has finished cannot be cancelled, and its result was dropped.

**Mend.** `wait` hands such a result to an `undo`, which kills the command or the sandbox unless its caller gave it a key. The result is wrapped on the loop, so the calling thread has nothing left to do after `wait`.
An interrupt that Python delivers after the SDK's last line is the caller's own, as it is after `open`.

**Test.** `test_a_spawn_that_is_interrupted_as_it_returns_runs_on_only_if_it_has_a_key`, and the same for `start`.

**Cost.** None.
