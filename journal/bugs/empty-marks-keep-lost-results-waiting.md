# In S3, results that were stored while the `id-` object was empty cannot be given up as the repair table says

**Open.** No fix has landed.

**Found by** a model that tested the operator's tools.

**How it shows.** In S3, results that were stored while the `id-` object was empty cannot be given up as the repair table says. They get 503 until they expire.

Trigger: the operator empties `id-` to give up an old copy's results, and later writes text to it again, as operations.md says. One segment of the time between is then deleted,
"but not its .written mark". With --control `id-` is never empty.
Promise (O6, R2): the results of such a segment read result_lost.

**Test.** [`empty_marks_keep_lost_results_waiting`](../../test/known/operator/empty_marks_keep_lost_results_waiting.py), which is expected to fail.
