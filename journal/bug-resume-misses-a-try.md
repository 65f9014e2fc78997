# A trainer that resumed missed a job's later try, or believed a false `result_lost`

**How it showed.** By reading, after [the first mend](bug-resume-runs-job-twice.md). A job whose first key had expired ran again if its later try had no room for the label, had exited and was not stored, or was missing from a list that was stale or less than 5 s old. A job also ran again whenever its feed said `result_lost`, though the store might have failed only that read.

**Cause.** The SDK listed only running sandboxes, took any list for whole, and took the feed's word for final.

**Mend.** The label does not count towards the limit. `List` can ask for a label, so the SDK gets the later tries in every state. A list can also say its lag, and is whole if it has all that started before the run was opened. Any other is used only while the cluster keeps all the run's keys, and is then made again. A `result_lost` is looked up by ID, and its result is asked for if it was stored.

**Open.** A create that the earlier trainer had sent, and that is still on its way, is in no list. If it is a later try and the first key has expired, the job has two sandboxes, and one outcome (`sdk_held_try_runs_beside_resumed_job`).
No trainer can bar it: a create can be held for any time, and its try can have any number. It would take keys that are kept for as long as a job has any later try.

It needs a first key that expires while a later try is being sent. So that try has been refused for about the whole retention, or its trainer had not read the feed for as long. These were worked through in session 3, and not built:

| considered | why not |
|---|---|
| A resumed trainer voids each job's next key | It cannot tell a key that has expired from one that is new, so every job of every named run would cost a void. That bars one number only. |
| A scheduler looks up the earlier keys before it starts a later try | The held create can come after the resumed trainer's list and before its create, and then both start. Voiding those keys instead fails if one expires just afterwards. |
| A later try has a deadline by the cluster's clock, which a resumed trainer waits out | This would work. But clients have no such clock, and the deadline must allow for slow links, so each resume of an old run would wait for 10 s or more. A trainer that crashes sooner would never get on. |
| A resumed trainer fences the earlier one at every worker | This would work too. But it is a new protocol through the ledger and all workers, and trainers that share a run would fence each other. |

A fixed wait of 5 s was tried first. The trainers of `sdk_resume_runs_job_twice` live for only 4 s.

**Test.** `test_a_resumed_job_finds_a_try_that_has_full_labels_and_is_not_stored_yet`, `test_a_list_that_may_lack_tries_is_made_again_before_keys_can_expire` and `test_a_result_that_the_feed_calls_lost_is_asked_for`.

**Cost.** A run that is about as old as the retention waits about 2 s when it is opened again, and for as long as any worker is silent. A younger one reads its list and its feed once more, within 5 minutes. A sandbox's labels can be 64 bytes larger.

**Attacked by a non-author,** by reading. A list was also stale for as long as one worker's disk hung, which [has been mended](bug-hung-disk-keeps-lists-stale.md). The list needs no store.
