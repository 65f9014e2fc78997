# A new run waits for a missing cell (open)

**Found by** the model that designed [partial answers](../partial-answers.md#is-this-run-new).

**How it shows.** One cell's ledger is down, and the scheduler has started since. None of a named run's jobs with keys starts. No answer is wrong.

**Cause.** The SDK sends a key only once it knows that the job has not run. That scheduler has never heard which runs the missing cell has.

**Fix.** None was built. That page weighs four other designs: two guess, and could run a finished job twice, and two add work to every run or placement.

**Test.** [`sdk_new_run_waits_for_missing_cell`](../../test/known/clients/sdk_new_run_waits_for_missing_cell.py), which is expected to fail.
