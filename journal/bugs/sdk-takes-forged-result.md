# The SDK took a forged result

**How it showed.** A worker shipped results with other jobs' keys, and the SDK gave them to those jobs (`sdk_worker_forges_others_result`).

**Cause.** A result of an unknown ID was matched by its key or tag, which its worker writes.

**Mend.** A result closes a job only if a create of that job was answered with its ID. One that comes before that answer is kept, and holds the cursor back.

The key or tag is still trusted where no create can give the ID: once the key may have expired, and in a named run for a result that claims to be an earlier trainer's, if it comes before the job is first sent or after its first try has failed. Asking for the ID there could run a finished job again. A forger needs the job's whole request for that.

**Test.** `test_a_result_with_a_jobs_key_and_another_id_is_not_believed`.

**Cost.** Up to four results are kept for each open job.

**Read by a non-author,** who looked for a result that is never delivered and for a job that runs twice, and found no new case.

A tag is [now sealed](sdk-takes-forged-tag.md), so the request is not enough.
