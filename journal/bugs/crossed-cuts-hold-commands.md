# Crossed cuts hold commands up

**Mended.**

**Found by** a model that tested the clients. Script: `sdk_crossed_cuts_hold_commands`.

**How it shows.** Each of two schedulers is cut from a different worker. Commands wait for as long as the cuts last, although one scheduler reaches each sandbox. No answer is wrong.

**Cause.** Both clients [shun a scheduler](commands-wait-on-a-deaf-scheduler.md) for all sandboxes, and then have no other with which to compare the last.

**What a fix needed.** A choice of scheduler for each sandbox, also within the SDK's batches of commands, and a way to move only that sandbox's open calls.

**Test.** `test_calls_go_on_when_each_scheduler_is_cut_from_another_worker`. It was [mended later](../leaving-a-scheduler.md#each-scheduler-is-cut-from-another-worker).
