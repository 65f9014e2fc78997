# `accept-key-loss` while the witnesses were only cut off

**How it showed.** `accepted_key_loss_runs_new_keys_twice`: a cell's witnesses and one scheduler were cut off from its ledger, and the operator
accepted the loss of their map. New keys then ran twice at once, one sandbox for each set of witnesses.

**Cause.** The ledger gave a map up after 3 s without it. A witness votes for 60 s without its ledger.

**Mend.** The ledger gives a map up only 90 s after its fast path closed, or once one of its witnesses has joined from a new process. The old panel
decides only when all of its seats agree, so it decides nothing after that. Until then the command gets a conflict that says how long to wait.

**Test.** `TestAMapIsNotGivenUpWhileItsWitnessesMayBeVoting`, and `TestAMapIsGivenUpAtOnceIfOneOfItsWitnessesHasRestarted`.

**Cost.** If all three machines are gone for good, the cell takes no new key for 90 s.

**Attacked by a non-author.** Any live worker with a witness's name counted as its restart, even a replacement on another machine while the first ran on behind a cut, or the witness's own earlier run.
It must now have joined later, and at the same address (`TestAWitnessThatIsOnlyReplacedElsewhereMayStillBeVoting`). A replacement that takes over both the name and the address of a machine that still runs cannot be told from a restart.
