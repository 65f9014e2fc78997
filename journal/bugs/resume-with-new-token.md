# A trainer that resumed with another token ran finished jobs again

**How it showed.** `sdk_resume_with_new_token_runs_job_again`: a job finished, the token was changed as the documents say, the job's key expired, and a resume ran it again.

**Cause.** [Tags were sealed](sdk-takes-forged-tag.md) with the client's token, so under another token a true result looked forged.

**Mend.** The schedulers' credentials have a secret of their own, `tag-secret`, which no change of token or certificate touches. A named run asks for it before its first job, and seals with that.

| considered | why not |
|---|---|
| Raise an error for a job whose fingerprint comes with a wrong seal | An old token's seal looks like a forger's. One worker could then fail any job that it can guess. |
| Carry the secret in the cursor | A trainer may resume with none, and cursors are shared with other readers of the feed. |
| Derive it from the schedulers' private key | A renewal changes that. |

**Test.** `test_a_trainer_with_another_token_takes_the_results_from_the_feed` and `TestTheTagSecretOutlastsARenewalAndIsAddedIfMissing`.

**Cost.** One call for each named run on a cluster with credentials, which only a scheduler takes part in. One more file in the schedulers' credentials: a scheduler without it does not start, and says how to get it.
Someone whose token was removed may still know the secret, but can use it only with a worker that they have taken over.

**A bug that it brought.** `submit` now waits for the secret. `results()` or `flush()` in another task took the run for empty meanwhile, and returned at once. They now wait for that `submit` (`test_results_wait_for_a_submit_that_is_fetching_the_secret`).
The non-author who showed that also read the Helm chart, which mounts the whole directory, and checked that no page of the feed is read before the secret has come.
