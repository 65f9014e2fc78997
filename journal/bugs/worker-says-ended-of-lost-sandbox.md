# A worker said "ended" of a sandbox that it had lost

**How it showed.** At a fence, and after the host killed an init, calls got 409 (`fenced_sandbox_answers_ended`, `sdk_killed_init_reads_as_ended`). A command took a minute to raise `SandboxLost` (`sdk_killed_init_takes_a_minute_to_tell`).

**Cause.** A fence gave `ErrEnded`. So did any sandbox that the worker no longer had. And a table of commands outlived its sandbox, with a retryable error.

**Mend.** A lost sandbox's calls get `lost`. At a fence a call waits to hear which it was. An incarnation remembers the sandboxes that its host has lost.

**Test.** `TestEveryCallSaysThatASandboxWasLost`, and `requireFenced` in the runtimes' contract.

**Cost.** A number in memory for each lost sandbox, until its incarnation ends.
