# A command failed by its own timer while the platform held up its output

**Found by.** A model that tested verdicts.

**How it showed.** `timeout 3 seq 200000` exited with 124 and was scorable, behind a paused worker (`paused_worker_fires_a_commands_own_timer`) or a stalled scheduler (`stalled_scheduler_fires_a_commands_own_timer`). A timeout that the call did excuse was scorable in the stored result (`history_shows_an_excused_timeout_as_scorable`).

**Cause.** Both waits were used only for the platform's own timeout. The history copied an exit before the wait was added.

**Fix.** The visitor reports how long it waited for the worker, and as much of that as the worker was paused is in `frozen_s`. So is one wait for a reader that is 0.8 s more than all the others, if the command fails. An exit is completed before it is recorded, and the worker says in `unscorable` what follows from it.

**Test.** `TestAPausedWorkerFreezesTheCommandsWhoseOutputItHoldsUp` and `TestAnExitAndItsRecordAgreeOnWhetherItMayBeScored`.

**Cost.** A command with open input is not scored after a long pause of its worker, whether or not any input was on its way. Nor is a failure whose own client left its output unread for long.

**Rejected.** Adding up short waits for a failure, as for a timeout, would let a program escape by printing faster than its client reads.

**What failed.** At first any wait of over 0.8 s excused a failure. A model that tested the fix found that a client which reads a steady 1 MB a second causes such waits (`steady_reader_makes_a_failure_unscorable`, `TestAClientThatAlwaysReadsSlowlyExcusesNoFailure`).

**Still open.** A worker cannot tell a slow client from a stopped scheduler. A failure that prints just enough for one such wait is still excused, and one that met two stalls of like length is not.

**The readers' copies.** Go's readers and the worker share one function. The Python SDK keeps four lines of the old rule, because results that were stored before the field existed must not become scorable.

A model that tested that rule showed that two stalls hid each other (`two_stalls_fire_a_commands_own_timer`). Any wait of over 3 s now excuses a failure: `TestASecondStallOfItsReaderDoesNotMakeAFailureTheCommands`.
