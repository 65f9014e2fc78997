# `shell()` forgot state in silence

**Found by** a model that tested the clients. Scripts: `sdk_shell_drops_variables_named_epoch`, `sdk_shell_forgets_state_after_exec_or_pushd`, `sdk_shell_forgets_a_commands_directory`.

**How it showed.** `EPOCHS` vanished. So did the stack of `pushd`, and all that a command set if it ended with `exec`, or with `exit` under its own trap.

**Cause.** Patterns meant for bash's own variables matched users'. The state was saved only by a trap on EXIT.

**Fix.** Bash's variables are listed by name. Aliases save the state before `exec` and `exit`, and a trap on ERR before `set -e` ends the shell. If it was not saved, stderr says so.

**Tests.** `test_a_shell_keeps_its_state_however_a_command_ends` and `test_a_shell_says_when_it_could_not_keep_its_state`.

**Cost.** `alias` lists three more, and `type` shows them in a function's text.

**Not chosen.** A function named `exec` would undo `exec >file`. One named `trap` could not reset ERR. A trap on DEBUG would slow every loop.
