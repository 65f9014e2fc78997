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

**Attacked by a non-author,** by reading, and with 200 more seeds of the simulation and two more of the traffic. No key was decided twice. When a ledger comes back, claimants can be left at different seats until the next term, as after a hedge.

## What is left

**`witness_that_lies_runs_keys_again` cannot be mended with three witnesses.** Creates must go on while two are down, so one witness's word, logged by the ledger, has to be enough.
Say that all three hold a winner that is not yet published, and two then die. If the third says that the key is free, the claimant and the ledger see exactly what they would see had it been free. Either they believe it, or no key is decided with two witnesses down.
Signed votes would stop a relay from speaking for the others, which is the lie that this test tells, but not that one.
Surviving one liar needs the others' word on every key, and so gives up that promise.

**`worker_claims_others_key`: a mend was built, and not kept.** A witness cannot tell a key that a scheduler has offered from one that a worker has guessed, since any worker can compute a key's hash.
So schedulers hashed half of each key with their `tag-secret`, and sent it with the offer. The test then passed. Two more runs of that build showed why it is no mend:

- **The same attacker did the same harm.** A worker that declared itself preferred had a seat 0.4 s after it started. A lying witness then gave the owner's first create the same 409. Signed offers would not stop that either: they can turn the 409 into a 503, but the key stays taken.
- **It made a worse bug, with no attacker.** A scheduler that had another `tag-secret` gave a live sandbox's key a second sandbox. So would turning credentials on, which keeps keys today.

So this is closed only by keeping untrusted workers from being witnesses, which is a new feature. Keys that cannot be guessed are safe from any worker that has no seat.

**Attacked by a non-author.** Only by reading, which found nothing.
