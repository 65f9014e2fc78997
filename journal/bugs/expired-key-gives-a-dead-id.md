# Around its expiry, a key gave an ID that never ran

**How it showed.** `expired_key_gives_an_id_that_never_runs`: creates succeeded with new IDs that never ran and reached no feed.

**Cause.** The relay had dropped the key and taken a new candidate. Another witness's expired vote decided the claim, so the worker voided the candidate. The next create found it at the relay, and it won.

**Mend.** An expired vote never decides a claim that has a candidate: it is put to the vote again. A worker that loses to an expired winner abandons its candidate and does not void it, so if it wins after all it reads `lost` and reaches the feed. A logged winner that a witness has seen expire is given as expired.

**Test.** `TestAnExpiredCandidateIsNeverHandedBackToTheLedger`, and the case "an expired winner" of `TestACandidateIsAbandonedUnlessItIsKnownInTimeToHaveWonOrLost`.

**Cost.** A few more rounds around an expiry, and one small change to publish for each 410.
