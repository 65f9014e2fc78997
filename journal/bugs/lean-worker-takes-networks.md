# Lean workers accepted creates that need a network

**How it showed.** `lean_worker_fails_creates_with_network`: with one lean and one ordinary worker, about half of the creates with `allow_network` read `failed_to_start`.

**Cause.** A worker did not say that it was lean, and found out only after it had accepted.

**Mend.** `WorkerInfo.lean`. Placement passes such workers over, gives 400 if there are no others, and the worker refuses at admission too.

**Test.** `TestALeanWorkerIsOfferedNothingThatNeedsANetwork`, `TestALeanWorkerRefusesWhatNeedsANetwork`.

**Cost.** One field in a join.

**A non-author's attack.** Nothing broke with only lean workers, a worker that was restarted with and without `--lean`, a mixed batch, or the only ordinary worker full or down.
