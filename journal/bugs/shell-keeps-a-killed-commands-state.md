# `shell()` kept the state of a command that timed out after an `exec`

**Found by** a model that tested [the fix of another bug](shell-forgets-state.md). Script: `sdk_shell_keeps_the_wrong_state_after_a_redirection`.

**How it showed.** After `cd /usr; exec 2>&1; sleep 60` timed out, the next command ran in `/usr`.

**Cause.** The state is saved before each `exec`, when nobody knows yet how the command will end.

**Fix.** Such a save keeps the state from before the command. The client, which learns how it ended, puts that back.

**Test.** `test_a_timeout_after_an_exec_leaves_a_shell_as_it_was`.

**Cost.** One more command after a kill. It runs at once if the killed text has `exec`, `source` or `.`, and otherwise before that object's next command. Until then, another process can see the state of a cancelled command, or of an `exec` inside an older function.

**Not chosen.** Skipping the save for an `exec` that only redirects. `exec sleep 60` would still have changed the shell.
