# The SWE-bench runner scored a lost sandbox

**Found by** a model that tested the clients, by reading. It had no script.

**How it showed.** After `SandboxLost`, mini-swe-agent's runner wrote an empty patch to `preds.json`. SWE-bench counts that as unresolved, and the runner skips the instance from then on.

**Cause.** The runner writes a prediction in a `finally`, whatever was raised.

**Fix.** The adapter wraps the runner's function that writes predictions, and leaves out an instance whose trial is spoiled or did not start.

**Test.** `test_the_swe_bench_runner_predicts_nothing_for_a_spoiled_instance`, with the real runner.

**Cost.** The adapter depends on one more of the runner's names.

**Not chosen.** An error from `serialize` also skips the write, but loses the trajectory, and cannot cover a failed start.
