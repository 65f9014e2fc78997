# Workers that were cut from the witnesses stalled creates

**How it showed.** `workers_cut_from_witnesses_stall_creates`: with three workers of nine cut off, about 60% of the worst second's creates were in time.

**Cause.** Such a worker acknowledges its offers, so they were not hedged for 2 s, and it got more meanwhile.

**Mend.** Once an offer that was sent 200 ms later has been decided quickly, the worker is distrusted, which adds no work. From 400 ms its offer is hedged, for a token. While all the witnesses stall, nothing is decided and nothing changes.

**Test.** `TestAWorkerThatIsCutFromItsWitnessesIsHedgedOnceLaterKeysAreDecided`. The reproduction has 100%, and its slowest create takes 0.6 s.

**Cost.** A few more hedges just after a stall of the witnesses. The stall tests of the traffic simulation pass unchanged.
