# A trainer that resumed missed a job's later try, or believed a false `result_lost`

**How it showed.** By reading, after [the first mend](resume-runs-job-twice.md). A job whose first key had expired ran again if its later try had no room for the label, had exited and was not stored, or was missing from a list that was stale or less than 5 s old. A job also ran again whenever its feed said `result_lost`, though the store might have failed only that read.

**Cause.** The SDK listed only running sandboxes, took any list for whole, and took the feed's word for final.

**Mend.** The label does not count towards the limit. `List` can ask for a label, so the SDK gets the later tries in every state. A list can also say its lag, and is whole if it has all that started before the run was opened. Any other is used only while the cluster keeps all the run's keys, and is then made again. A `result_lost` is looked up by ID, and its result is asked for if it was stored.

A try that was still on its way was in no list. That was [mended later](held-try.md).

**Test.** `test_a_resumed_job_finds_a_try_that_has_full_labels_and_is_not_stored_yet`, `test_a_list_that_may_lack_tries_is_made_again_before_keys_can_expire` and `test_a_result_that_the_feed_calls_lost_is_asked_for`.

**Cost.** A run that is about as old as the retention waits about 2 s when it is opened again, and for as long as any worker is silent. A younger one reads its list and its feed once more, within 5 minutes. A sandbox's labels can be 64 bytes larger.

**Attacked by a non-author,** by reading. A list was also stale for as long as one worker's disk hung, which [has been mended](hung-disk-keeps-lists-stale.md). The list needs no store.
