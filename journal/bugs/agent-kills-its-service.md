# An agent escaped its score by killing its service's program

**Found** by a model that tested groups as a user. In a Harbor task whose Compose file gave `main` a command or a health check, `pkill sleep` or `kill -9 -1` made the trial an error that Harbor retries and does not count. All 4 such tasks showed it.

**Cause.** Docker's first process ignores such signals, and a service's program does not. Its end kills the service's commands, and the adapters took every killed command for an operator's doing.
Only the exact commands `sleep infinity` and `tail -f /dev/null` were replaced by an idle service, which has no program to kill.

**Fix.** After a kill in a group, a trial asks how the service ended. If that was its program's own scorable end, the command has completed with 137.
That was not enough for Harbor, which counts no trial whose verifier cannot run. So there the end of `main` is treated like running out of memory under gVisor, and the reward is 0.
More commands that only keep a container alive are now left out, such as `bash -c 'sleep infinity'` and `sleep 86400`.

**Left.** Under Docker such an agent would be graded, and could pass. To match that, a service's program would have to be its process 1, which is the init's place.
If that program had been starved at any time, its end is unscorable, and so the trial is not scored.

**Tests.** `test_a_command_that_ends_its_own_service_spoils_nothing`, `test_an_agent_that_kills_the_main_services_program_is_scored`.
