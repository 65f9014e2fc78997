# Reruns starve each other on oversold workers

**Found by** a model that ran HumanEval's test on four cores, where it failed two runs of three.

**How it shows.** The test's workers offer 1,000 cores each. Its failing jobs wait for a CPU, so they are `starved`, and some end as `Lost`.

**Cause.** The SDK runs them again all at once. Reserving their limits spreads them out only if workers offer what they have.

**Fix.** Reruns go at once, as before, until a job is starved a second time. Each further rerun then waits until its job is among the oldest sixteenth of the run's starved jobs (`_crowd.py`).
Holding back only third tries still lost 5 jobs in two runs of three, since later second tries ran beside them.

**Test.** `test_jobs_that_starve_each_other_twice_are_run_a_few_at_a_time`. The script `sdk_reruns_starve_each_other` lost 138 jobs of 256 before the fix, and none in six runs after. HumanEval's test then passed three runs of three on four cores.

**Cost.** Such a crowd takes up to 16 times as long as one of its jobs.

**Not chosen.** A fixed number at a time would hold thousands of long jobs for days. So a crowd that starves itself even at a sixteenth of its size still ends as `Lost`, as do jobs that other runs starve. That is no wrong verdict.

**A mistake.** The example was changed to delay one job and not 328, since with honest workers those need 11 minutes on four cores. The test runs the example, so that also removed this bug's trigger from the test, and mended nothing. A model that reviewed the change saw it, and the test now passes `--delay-all`.
