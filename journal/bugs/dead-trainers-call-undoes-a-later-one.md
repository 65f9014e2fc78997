# A dead Python trainer's call undid its successor's

**Found by** a model that tested the core. Script: `sdk_dead_trainers_call_undoes_a_later_one`.

**How it showed.** A pause or a kill was held up on its way, and its trainer died. It then paused or killed the next trainer's sandboxes.

**Cause.** Only the Go client dated those calls.

**Fix.** The SDK sends `began_us` too, and dates a call again if another has come first.

**Tests.** `test_a_dead_trainers_late_call_undoes_no_later_one` and `test_a_trainer_whose_clock_is_behind_still_resumes`.

**Cost.** One more round trip for a call that is overtaken, or whose clock is behind.
