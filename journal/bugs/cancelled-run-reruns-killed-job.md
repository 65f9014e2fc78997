# A cancelled run ran its killed job again

**How it showed.** `test_it_exits`, with a generator inside a block, failed now and then. Its two jobs had three sandboxes, and the third ran on after the trainer had exited.

**Cause.** A read of the feed that was open at the cancel brought the result of the run's own kill. The SDK runs a killed job again, and did so.

**Mend.** A cancelled run offers no job.

**Test.** `test_a_page_that_comes_after_a_cancel_runs_no_job_again`.

**Cost.** None.
