# A worker never gave a candidate up

**How it showed.** `late_candidate_runs_a_key_again`: a worker that was cut from the witnesses won keys after they had run elsewhere and expired, so keys that were sent once ran twice. `accepted_sandbox_neither_starts_nor_ends`: an ID that had won, unknown to its worker, read `accepted` for as long as the cut lasted, and outlasted `Kill` and `KillRun`.

**Cause.** A worker claimed for as long as its incarnation lived, and started whatever won. `KillRun` did not wait for undecided candidates.

**Mend.** A worker abandons a candidate after `timing.DecideWithin` (15 s), and `Desk.Decide` checks that again before a start. The ledger keeps abandoned numbers apart, with no key or run (`ledger/state/abandon.go`). They read `lost` and audit as orphans, so only one that won is adopted and reaches the feed. A witness keeps a key for at least 21 s, whatever the retention. `KillRun` waits for undecided candidates.
A kill does not abandon one at once: with no fault, that would turn a killed sandbox into a lost one.

**Test.** `TestACandidateIsAbandonedUnlessItIsKnownInTimeToHaveWonOrLost`, `TestAnAbandonedCandidateReadsLostAndReachesTheFeedOnlyIfItWon`, `TestTheKillOfARunWaitsForItsUndecidedCandidates`. The simulation has a new promise, that one call starts one sandbox, and finds the planted bug `EndlessClaim`. The model fails with `HEDGED NEVER_ABANDON`.

**Cost.** An outage of the witnesses of over 15 s loses the sandboxes that would have started late, if a witness holds them. `KillRun` can take 15 s during one. With a retention under 21 s, keys are freed later.

**Attacked by a non-author.** A key was at first kept for only 15 s. A seed of the simulation had an offer that came 4 s into its create, and won 14 s later, after the key was freed.
A key is now kept for `timing.KeyKept`, which is a create's 6 s plus a claim's 15 s. `TestAKeyOutlastsItsCreatesOtherCandidatesHoweverShortTheRetention` fails with less. Much more would break the promise that a key is free after twice the retention plus 30 s.

**Later.** That still left [two ways to a second sandbox](retry-near-expiry.md), and `KeyKept` now counts from the expiry.
An incarnation keeps only its latest 8,192 abandoned numbers beyond the retention.
