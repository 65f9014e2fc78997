# A worker that knew a job's request could forge its result

**How it showed.** By reading, after [the first mend](sdk-takes-forged-result.md). Where no create can give the ID, the SDK believed a result's fingerprint, which anyone who knows the request can compute. For a job with no fingerprint it believed the key.

**Cause.** Nothing in a result was beyond a worker's guess.

**Mend.** Every tag in a run ends with a keyed hash. For a job that can be resumed, its secret is one that only schedulers and clients know. For any other it is drawn when the run is opened. A result with no such seal counts only by its ID. A worker that was offered a job knows its tag, but could as well have accepted the job and given any result.

**Test.** `test_an_earlier_trainers_result_is_believed_only_if_it_is_sealed` and `test_a_result_with_only_a_jobs_key_is_not_believed_once_that_has_expired`.

**Cost.** One short hash and 8 bytes for each job. With no credentials nothing is checked, since anyone can then be a worker.

**A bug that it brought.** The secret was at first the client's token, so [a resume with a new token ran jobs again](resume-with-new-token.md).
