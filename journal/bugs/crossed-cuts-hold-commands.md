# Crossed cuts hold commands up

**Open.** No fix was tried.

**Found by** a model that tested the clients. Script: `sdk_crossed_cuts_hold_commands`.

**How it shows.** Each of two schedulers is cut from a different worker. Commands wait for as long as the cuts last, although one scheduler reaches each sandbox. No answer is wrong.

**Cause.** Both clients [shun a scheduler](commands-wait-on-a-deaf-scheduler.md) for all sandboxes, and then have no other with which to compare the last.

**What a fix needs.** A choice of scheduler for each sandbox, also within the SDK's batches of commands, and a way to move only that sandbox's open calls.

**Test.** [`sdk_crossed_cuts_hold_commands`](../../test/known/clients/sdk_crossed_cuts_hold_commands.py), which is expected to fail.
