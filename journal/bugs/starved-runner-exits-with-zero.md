# A starved test runner that exited with 0 was scored

**Found by** a model that compared the promises with the tests' history.

**How it showed.** A runner's own timer fired while it waited for a CPU. It printed a failure and exited with 0, and only other exit codes were held back.

**Fix.** The tracer counts each `SIGALRM` in a sandbox, and each `SIGKILL`, `SIGTERM`, `SIGINT` or `SIGQUIT` that it sends itself. A starved program that had one is `unscorable` with any exit code. That covers `timeout`, `subprocess` and `signal.alarm`.

**Test.** `TestAStarvedRunnerThatGivesUpOnATestIsNotScoredThoughItExitsWithZero`.

**Cost.** One more small program at each signal of the host. A starved success that stops its own server is run again.
HumanEval's 328 jobs, at under 20 a second on four cores, needed no rerun at 687ab01f or now, with or without overselling. That was one run of each, with 7 to 27% of the CPU stolen. A dense host was not measured.

**Rejected.** Holding back every starved success. At half speed any 3 s of work is starved, so an oversold host would run most jobs twice, and fail builds and agents' commands.

## A script that hides its runner's exit code

`pytest; echo done`, `jest || true` and a grader that writes a reward to a file all exit with 0, and most runners time their tests with no signal.

**Fix.** The tracer also counts each process that fails at an age of over 0.5 s, and that counts as a signal does. Younger ones are left out, or each `grep` that found nothing would count.

**Test.** The same, with `sh -c 'sleep 0.6; exit 1'`, which fails without the fix.

**Cost.** A starved success that had a slow child fail on purpose is run again.

## An alarm that the tracer missed

That test's `setitimer` case failed twice in about 200 runs on a busy host. A loop of timers then showed that the program on `signal_generate` had missed 4 alarms of 35,000.
Those are sent from an interrupt. The kernel counted no `recursion_misses` for the program, and the cause was not found.

**Fix.** An alarm is also counted in its victim, when that handles it or dies of it. 27,100 alarms then counted 54,200 times. No test can make the miss happen.

## Still open

A single process that only reads the clock, prints its failure and exits with 0: `starved_runner_without_a_signal_is_scored`. Its system calls are those of a sound success, and differ only in what it prints.
So a worker could catch it only by holding back starved successes as such. Holding back those that got under a third of their CPU would narrow the case and not close it, and would spoil sound commands that wait for a cold image.
