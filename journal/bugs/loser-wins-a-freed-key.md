# A losing candidate could win its key once that was freed

**How it showed.** By reading. A witness that missed the winner holds a loser until an audit finds it gone. That can take long: its worker's settled mark may be held up, or the witness may be cut from that cell.
Once the winner had expired, the loser could win, and a create got an ID that read `accepted`, never ran and reached no feed. A relay or a vote that was held up could also bring a loser back at any time.

**Cause.** A witness was sure of a new candidate for a whole retention, and a scheduler took `accepted` as proof that a doubtful winner lives. The ledger says that of any number that it has yet to hear of.

**Mend.** A candidate that no audit has found is doubtful after 15 s, which is before [its key can be freed](retry-near-expiry.md). So is a logged winner that no voter holds.
A scheduler asks the ledger about a doubtful winner, and by then that knows: a worker abandons a loser that its settled mark has not passed in 5 s. If the worker's news is held up while its lease goes on, the answer is 503. Relays and votes are dated.
A worker that loses to a doubtful winner abandons its candidate and does not void it. A witness that finds that an abandoned candidate has lost lets it go at once.

**Test.** `TestALoserIsInDoubtBeforeItCanWinAFreedKey`, `TestALoggedWinnerThatNoVoterHoldsIsInDoubt`, `TestALoserThatTheSettledMarkIsSlowToPassIsAbandoned`, `TestADoubtfulWinnerIsNotGivenOutWhileItsWorkersNewsIsHeldUp`. The simulation requires that a voided winner is doubtful.

**Cost.** A retry can get 503 while its sandbox waits behind a bulk or deferred publish. A loser that wins keeps its key at 410 until its witnesses have audited it, or reads `lost` and reaches the feed if it was abandoned.

**What failed.** At first every doubtful winner that read `accepted` got 503. A witness that has just copied a map doubts all of it, so *rolling-restart* refused retries of keys that were 20 ms old.

**A non-author** read the rule for 503, and ran *rolling-restart*, *long-labels-short-cuts* and the witnesses' scenarios on it, which passed.
