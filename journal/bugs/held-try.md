# A dead trainer's later try arrived late, and ran beside the resumed job

**How it showed.** `sdk_held_try_runs_beside_resumed_job`: a proxy held the create of a job's second try, and its trainer died. The first key had expired, so the next trainer started the job under it. Then the create arrived.

**Cause.** A trainer that resumes finds a later try by the job's earlier keys, or in the run's list. This try was in neither.

**Mend.** While all the run's keys will be kept for 10 minutes more, they lead to the try. In an older run, a try is first *announced*: the SDK voids a new key with the try's label, and sends the try only once that is answered.
The next trainer lists the announcement, and sends the try's own key, so both creates get one sandbox. A try that is refused for 5 minutes is announced again. A resumed trainer also lists once more after 5 minutes, for the jobs that it submits late. The cluster is not changed.

**What stays open.** The create must arrive within a third of the retention. Some such bound is in every use of a key, since a first try that is held for longer than the retention runs again too. An announcement is also in no list if its worker dies in the moment before publishing it.
`sdk_long_held_try_runs_beside_resumed_job` shows what is left, with a real trainer, a retention of 5 s and a create that is held for 40 s. The worker's death was found by reading.
A longer margin only moves the bound. To remove it, a create must carry a deadline or be fenced, as in the last two rows below.

| considered | why not |
|---|---|
| A resumed trainer voids each job's next key | Every job of every named run would cost a void, and that bars one number only. |
| A later try names its first key, and starts only while that is kept | A job that has run for longer than the retention must go back to its first key, and wait for that to be free. Its tries' numbers then no longer say which is the last. |
| A later try has a deadline, which a resumed trainer waits out | Each resume of an old run would wait for 10 s or more. A fixed wait of 5 s was tried, and trainers that crash sooner never got on. |
| A resumed trainer fences the earlier one at every worker | It is a new protocol through the ledger and all workers, and trainers that share a run would fence each other. |

**Test.** `test_a_later_try_that_arrives_after_its_trainer_has_died_is_the_resumed_jobs_own`, and `test_a_try_that_waits_for_room_is_announced_again_before_its_announcement_expires`.
The reproduction made its create by hand, with no trainer, so it cannot see this mend. The first test is its story with a real one.

**Cost.** In a named run that is over 5 minutes old, each rerun of a job with a key takes one more round trip, and leaves one more `killed` result in the feed. An old run that is resumed pauses its creates once more, for a list and a read of its feed.

**A non-author tried** a retention of 3 s, a full fleet, keys of 512 bytes, 16 labels, a worker's restart and then a resume: each job had one result. *trainers-keys-expire* and *trainers-nodes-fail* passed.

**Later: dated creates.** Each attempt now says when it was sent and for how long it is good: a minute, or a third of the retention if that is less, but at least 5 s. The scheduler refuses it beyond that, on either side of its own clock.
The date is the client's own time until a refusal gives it the scheduler's. A time that every answer carried was the first plan, but then a client's first create has no date or costs a round trip, and every answer grows.
A try is also sent only once its announcement reads `exited`, so a worker that dies before publishing it no longer hides it. That costs each rerun in an old run up to a second.
`test_a_create_that_is_held_up_for_too_long_starts_nothing` and `TestACreateThatIsHeldUpStartsNothing` replace the known issue.
