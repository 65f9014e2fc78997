# Saving a shell's state ran a script's trap on ERR

**Found by** a model that tested [the fix of the shell's state](shell-forgets-state.md). Scripts: `sdk_shell_fails_a_script_with_an_error_trap`, `sdk_shell_keeps_the_wrong_state_after_a_redirection`.

**How it showed.** Under `set -E`, `test || exit 0` ran the trap and exited with 2. After `exec 2>&-`, state was lost in silence.

**Cause.** The save before `exit` and `exec` returns the last status, which counted as a new failure. The save at the end began by copying stderr.

**Fix.** The first runs where bash ignores a failure, and the second does without stderr if that is closed.

**Test.** `test_saving_a_shells_state_neither_runs_a_trap_nor_needs_stderr`.

**Cost.** None.

**Left.** A command that times out after an `exec` keeps the state that it had there. Undoing that save needs a word from the SDK, which alone sees the timeout. That has not been tried.
