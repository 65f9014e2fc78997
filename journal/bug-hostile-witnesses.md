# A hostile witness could stall its cell, and can still lie

**How it showed.** `worker_announces_false_witnesses`: a relay named a later panel whose seats did not exist, and every claimant took it. By reading: a witness could keep the fast path shut for ever, by saying that it was catching up.

**Cause.** A claimant believed any panel that came with an answer, and the ledger believed any progress.

**Mend.** Of a witness's panel, a claimant takes only the term. For anything else it asks the ledger, and believes the witness only if that is silent for a second. A witness has 10 minutes to catch up, once another has.
With credentials, whoever answers at a seat's address must have a certificate for the seat's name.

**Test.** `TestAWitnessIsBelievedAboutANewPanelOnlyIfTheLedgerIsSilent`, `TestAWitnessCannotKeepItsSeatForEverBySayingThatItIsCatchingUp`.

**Cost.** A claimant that is behind with the panel makes one call to the ledger, or waits a second if that is down.

## A relay that decided nothing

**How it showed.** `relay_that_decides_nothing_stalls_creates`. A relay said that the witnesses had voted, and gave no outcome. Claimants asked it again for ever.

**Mend.** After half a second of such answers, a request asks each seat in turn, no more often than before. A claimant's other claims move only to a seat that has then decided something,
since an honest relay answers in the same way while the ledger is away, and claimants that move apart split the votes of raced keys. Any seat may relay, so the model is unchanged.

**Test.** `TestARelayThatDecidesNothingIsPassedOver`, which has a relay that decides one claim a call too, and `TestAKeyThatNoSeatCanDecideMovesNoOtherClaim`.

**Cost.** Claimants go back to the first seat with each term, so such a relay still delays some creates by under a second, about twice a minute.

## What is left

**`witness_that_lies_runs_keys_again` cannot be mended with three witnesses.** Creates must go on while two are down, so one witness's word, logged by the ledger, has to be enough.
Say that all three hold a winner that is not yet published, and two then die. If the third says that the key is free, the claimant and the ledger see exactly what they would see had it been free. Either they believe it, or no key is decided with two witnesses down.
Signed votes would stop a relay from speaking for the others, which is the lie that this test tells, but not that one.
Surviving one liar needs the others' word on every key, and so gives up that promise.

**`worker_claims_others_key` can be mended, and no mend has been tried.** A witness cannot tell a key that a scheduler has offered from one that a worker has guessed, since any worker can compute a key's hash.
Either schedulers sign each key that they offer and all three witnesses check that, or keys are hashed with a secret that only schedulers have.
The first adds public-key work to every create at the busiest nodes. The second needs a secret that outlives every change of the authority, and keys that workers no longer compute for themselves.
Neither helps against a worker that is a witness, which it can become by declaring itself preferred. Keys that cannot be guessed are safe from any other.

**Attacked by a non-author.** Only by reading, which found nothing.
