# A worker that knew a job's request could forge its result

**How it showed.** By reading, after [the first mend](bug-sdk-takes-forged-result.md). Where no create can give the ID, the SDK believed a result's fingerprint, which anyone who knows the request can compute. For a job with no fingerprint it believed the key.

**Cause.** Nothing in a result was beyond a worker's guess.

**Mend.** Every tag in a run ends with a keyed hash. For a job that can be resumed, its secret is the client's token, which no worker sees. For any other it is drawn when the run is opened. A result with no such seal counts only by its ID. A worker that was offered a job knows its tag, but could as well have accepted the job and given any result.

**Test.** `test_an_earlier_trainers_result_is_believed_only_if_it_is_sealed` and `test_a_result_with_only_a_jobs_key_is_not_believed_once_that_has_expired`.

**Cost.** One short hash and 8 bytes for each job. A trainer that resumes with another token runs afresh the jobs whose keys have expired. No other secret outlives a trainer and is kept from workers, and a second run is better than a false result. With no credentials nothing is checked, since anyone can then be a worker.

**Open.** A non-author showed that cost with the documented change of token (`sdk_resume_with_new_token_runs_job_again`). The mend stays, since a forged result is worse.

| considered | why not |
|---|---|
| Raise an error for a job whose fingerprint comes with a wrong seal | An old token's seal looks like a forger's. One worker could then fail any job that it can guess, and a resume with a new token would fail even while the keys are kept. |
| Carry the secret in the cursor | A trainer may resume with none, and cursors are shared with other readers of the feed. |

To try next: a secret in the schedulers' credentials, which no change of token touches, and which the SDK asks for before it seals a tag.
