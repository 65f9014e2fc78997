# Reruns starve each other on oversold workers

**Open.** No fix was tried.

**Found by** a model that ran HumanEval's test on four cores, where it failed two runs of three.

**How it shows.** The test's workers offer 1,000 cores each. Its failing jobs wait for a CPU, so they are `starved`, and some end as `Lost`.

**Cause.** The SDK runs them again all at once. Reserving their limits spreads them out only if workers offer what they have.

**What a fix needs.** A bound on a run's live reruns of starved jobs, which shrinks at each try.

**Test.** [`sdk_reruns_starve_each_other`](../../test/known/clients/sdk_reruns_starve_each_other.py), which is expected to fail.

**A mistake.** The example was changed to delay one job and not 328, since with honest workers those need 11 minutes on four cores. The test runs the example, so that also removed this bug's trigger from the test, and mended nothing. A model that reviewed the change saw it, and the test now passes `--delay-all`.
