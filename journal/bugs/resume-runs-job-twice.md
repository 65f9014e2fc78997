# A resume ran a job twice

**How it showed.** A job's second try was running when its first key expired, and a trainer that resumed started it again (`sdk_resume_runs_job_twice`). Once a run's counts were dropped, the SDK took it for new and ran its finished jobs again (`sdk_dropped_counts_run_jobs_again`).

**Cause.** A resumed job began at its first key, and found later tries only while that answered. A run with no counts was taken to have no past.

**Mend.** A later try has a label with its job's fingerprint and its number. A named run lists its running sandboxes, then reads its feed, and goes on from the tries that it found. `ListRuns` gives `keys_kept_s`, which is 0 for a result's retention after a cell has dropped a run early or been repaired. The SDK then waits for the feed.

A try is still missed if its job's labels leave no room for 50 bytes, or if it is neither published as running nor stored just then.

**Test.** `test_a_resumed_job_goes_on_from_its_live_try`, and a line in the ledger's test of dropped runs.

**Cost.** One list for each named run that has keys. After a repair, or over 100,000 idle runs in a cell, named runs need the store for a day.

**Read by a non-author,** who looked for a result that is never delivered and for a job that runs twice, and found no new case.

The tries that it missed are [found now](resume-misses-a-try.md).
