# A witness that woke from a pause split the vote

**How it showed.** `TestASlowWitnessDoesNotMakeCreatesNeedTheLedger` failed now and then on a busy machine: in 4 runs of 48 at 8b3fe9f, and 8 of 84 just before this mend. A create got 503 while the ledger was frozen.

**Cause.** An offer waited in a paused witness, and was hedged. The other two witnesses took the hedge's candidate. Traces showed that the witness then woke, and relayed the first candidate a millisecond before it read their vote. Only the ledger could settle that.

**Mend.** A seated worker watches for pauses of over 50 ms. For 100 ms after one it holds up each call to its relay by 15 ms, so that votes go first. That makes a split unlikely, and not impossible.

**Test.** The same test then failed in 0 runs of 140, and in 2 of 140 with twice as many side by side. `TestAWitnessLetsVotesGoFirstOnlyAfterAPause` has the wait.

**Cost.** Each witness wakes 60 times a second, and claims take 15 ms longer just after it has stalled.

**A failed attempt.** Holding up offers for 30 ms, in place of the relay, failed 34 runs of 168. We believe that new offers were then hedged too.

**A second mend, by a non-author.** Holding up the relay delayed the hedge's candidate as much as the witness's own, and on a busy host the witness can take over 15 ms to read what waited.
So for 100 ms after a pause, a witness admits offers and answers the scheduler as usual, but claims its own candidates only after 200 ms, or when the scheduler cancels the call. `TestAWokenWitnessKeepsItsCandidatesBackUntilAHedgeCanHaveWon` has that wait.
With 24 clusters side by side under `-race`, at a load of about 100, the unchanged e2e test passed 300 runs of 300. A trace showed 1,027 hedged keys and no split vote. With 15 ms in place of the 100, one run of 200 had failed.
The cost is 200 ms for those creates. Two candidates that reach different relays at the same moment can still split the vote, and then need the ledger.
