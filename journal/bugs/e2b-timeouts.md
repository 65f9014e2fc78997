# E2B's SDK took the platform's faults for timeouts

**How it showed.** A lost sandbox and a harmless cut both raised `TimeoutException` (`sdk_e2b_lost_sandbox_reads_as_timeout`, `sdk_e2b_short_cut_reads_as_timeout`). A command that nobody followed stopped after 16 MiB (`sdk_e2b_unread_command_hangs`).

**Cause.** The gateway sent Connect's `unavailable` for any fault, and took a loss for an end. Output that no reader had been sent held its command back, though E2B cannot read old output.

**Mend.** Every fault is `aborted`, or 500 or 503, also when the gateway refuses at its door. Calls on a worker are retried for 20 s, and a command is attached again at its offset. Retries stop 1 s before the caller's deadline. E2B's commands have `drop_unread`.

A cut that gives no error before a short deadline is still the SDK's own timeout, and so is a scheduler that it cannot reach.

**Test.** `TestAFaultOfThePlatformIsNeverATimeout`, `TestARefusalAtTheDoorIsOneThatItsCallerDoesNotScore` and `TestACommandThatMayDropItsOutputWaitsOnlyForAReader`.

**Cost.** A call on a dead worker takes up to 15 s to fail. `is_running` raises for a lost sandbox.

**Attacked by a non-author,** who showed two of the cases that are left: `sdk_e2b_silent_cut_reads_as_timeout` and `sdk_e2b_late_write_undoes_confirmed_file`.
