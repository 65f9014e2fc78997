# E2B's callers scored an operator's kill

**Found by** a model that tested the clients. Script: `sdk_e2b_scores_an_operators_kill`.

**How it showed.** After `swarmbox kill`, or the sandbox's own timeout, a sound command raised `CommandExitException` with 137, as a failed test does.

**Cause.** The proxy passed every exit with the reason `killed` on as the command's own.

**Fix.** It does so only after a `commands.kill` through the same proxy, or if the sandbox has ended at its limit of memory or CPU. The sandbox's timeout raises `SandboxNotRunningException`, and any other kill a plain `SandboxException`.

**Tests.** `TestOnlyACommandsOwnOutcomeIsScored` and `test_a_command_whose_sandbox_is_ended_gets_no_exit_code`.

**Cost.** A command that is killed through another proxy raises `SandboxException` after 2 s, where it gave 137.

**Not chosen.** Asking whether the sandbox is still live. A command's exit can arrive before its sandbox is seen to end, and an operator can kill one command.
