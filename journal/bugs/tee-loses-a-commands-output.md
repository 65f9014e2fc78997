# A command that logged through `tee` lost its output

**Found by** a model that tested the clients. It had no script.

**How it showed.** `exec > >(tee log); echo hi` gave no output in 10 of 10 commands.

**Cause.** A command's output ended when its first process did, while `tee` had yet to run. `docker exec` waits up to 2 s for the pipes to close.

**Fix.** The exit waits up to 2 s for a leftover that reads a pipe and holds the command's output, or that has hardly run yet.

**Test.** `test_output_that_is_logged_through_tee_or_proc_arrives`.

**Cost.** `server | tee log &` returns after 2 s, as under Docker, or after half of what is left of its timeout. A command that leaves nothing pays one more system call.

**Not chosen.** Waiting for every holder of the pipes would add 2 s to each `server &`.

**Left as it is.** A sandbox's own program takes its `tee` with it when it exits, as a container's first process does. `/proc/1/fd/1` stays closed, since whoever may open the init's descriptors may also forge its results.
