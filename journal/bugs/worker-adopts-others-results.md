# A worker moved another's results into a run of its choice

**How it showed.** `worker_adopts_others_results_into_its_run`. An intruder adopted the IDs of a worker that was cut off. The late results went to the intruder's run.

**Cause.** Any worker may report an orphan, and the first report fixed the sandbox's run for good.

**Mend.** A record that only a witness vouches for is marked as adopted. Its owner's result replaces its run, key and labels. An audit names the run that the witness knows,
and says `ORPHANED` until that run has been told. Each run that is named is told once.

**Test.** `TestAFalseAdoptionTakesNothingFromASandboxsOwnRun`.

**Cost.** An audit carries a run's name with each ID.

**Left.** An intruder can still put false `lost` IDs in a feed. If a lost sandbox has no result, its status names the first run that adopted it, and only that run lists it. Closing that needs claims that their workers sign.

**Attacked** by a non-author, who adopted abandoned numbers into two runs across restarts, and added an attack to `internal/lab/hostile`. Nothing broke. `worker_adds_false_lost_ids` shows what is left.
