# A starved test runner that exited with 0 was scored

**Found by** a model that compared the promises with the tests' history.

**How it showed.** A runner's own timer fired while it waited for a CPU. It printed a failure and exited with 0, and only other exit codes were held back.

**Fix.** The tracer counts each `SIGALRM` in a sandbox, and each `SIGKILL`, `SIGTERM`, `SIGINT` or `SIGQUIT` that it sends itself. A starved program that had one is `unscorable` with any exit code. That covers `timeout`, `subprocess` and `signal.alarm`.

**Test.** `TestAStarvedRunnerThatGivesUpOnATestIsNotScoredThoughItExitsWithZero`.

**Cost.** One more small program at each signal of the host. A starved success that stops its own server is run again.
HumanEval's 328 jobs, at under 20 a second on four cores, needed no rerun at 687ab01f or now, with or without overselling. That was one run of each, with 7 to 27% of the CPU stolen. A dense host was not measured.

**Rejected.** Holding back every starved success. At half speed any 3 s of work is starved, so an oversold host would run most jobs twice, and fail builds and agents' commands.

**Still open.** A runner that only reads the clock, or waits on a timer, sends no signal: `starved_runner_without_a_signal_is_scored`. The kernel does not see a read of the clock.

**Weighed, and not built.** Holding back only the successes that got under a third of the CPU that they wanted. That narrows the case and does not close it, and its cost on a dense host was not measured.
