# A command failed by its own timer while the platform held up its output

**Found by.** A model that tested verdicts.

**How it showed.** `timeout 3 seq 200000` exited with 124 and was scorable, behind a paused worker (`paused_worker_fires_a_commands_own_timer`) or a stalled scheduler (`stalled_scheduler_fires_a_commands_own_timer`). A timeout that the call did excuse was scorable in the stored result (`history_shows_an_excused_timeout_as_scorable`).

**Cause.** Both waits were used only for the platform's own timeout. The history copied an exit before the wait was added.

**Fix.** The visitor reports how long it waited for the worker, and as much of that as the worker was paused is in `frozen_s`. One wait of over 0.8 s for a reader is there too, if the command fails. An exit is completed before it is recorded, and the worker says in `unscorable` what follows from it.

**Test.** `TestAPausedWorkerFreezesTheCommandsWhoseOutputItHoldsUp` and `TestAnExitAndItsRecordAgreeOnWhetherItMayBeScored`.

**Cost.** A command with open input is not scored after a long pause of its worker, whether or not any input was on its way. Nor is a failure whose own client left its output unread for long.

**Rejected.** Adding up short waits for a failure, as for a timeout, would let a program escape by printing faster than its client reads.

**The readers' copies.** Go's readers and the worker share one function. The Python SDK keeps four lines of the old rule, because results that were stored before the field existed must not become scorable.
