# A retry near its key's expiry ran the key again

**How it showed.** `retry_near_expiry_runs_a_key_again`: a retry was answered with the old sandbox while its other candidate was cut from the witnesses. That one then won the freed key.
An offer that was held up on its way could do the same.

**Cause.** A key was kept for `timing.KeyKept` after it was *bound*, but a create can find it until it *expires*. And a candidate's 15 s counted from when its offer arrived, which can be any time after its create has ended.

**Mend.** A key stays bound for `KeyKept` after the ledger has marked its sandbox expired. The ledger keeps the record so long, and its audits say `JUST_EXPIRED` with the time that is left.
So the count survives any change of witnesses, and covers logged winners. A witness marks the key at once, so that its two terms pass meanwhile, and keeps it in copies and on its disk until the time is up.

Offers, relays and votes are *dated* (`rpc/wire/clock.go`): a connection has a clock that both ends start at the greeting, and a call loses the time that it was on its way.
A late one is refused, and a candidate's 15 s count from the sending. Wall clocks play no part.

**Test.** `TestAKeyMustStayBoundForAWhileAfterItsSandboxHasExpired`, `TestAKeyOutlastsItsCreatesOtherCandidatesHoweverShortTheRetention`, `TestADatedCallLosesTheTimeThatItWasHeldUp`, `TestACandidatesTimeCountsFromWhenItsOfferWasSent`.
The simulation has a new promise, that a call which could find its key's sandbox starts no other, and finds the planted bug `FreedAtOnce`. The model fails with `FREE_AT_ONCE`, and with `COPY_UNEXPIRED`.

**Cost.** A key gets 410 for at least 21 s after it has expired, and the ledger keeps each record 21 s longer. Offers, relays and votes are 8 bytes longer, and on slow links a candidate has one round trip less.
If the two ends' clocks drift 6 s apart while a connection is idle, its next offer is refused. Drift the other way hides as much of a delay.

**A bug that it brought.** In the plan *expiry*, which replaces a witness every 2 s, 2 keys were freed late. Each newcomer held a copied key as unexpired, put its first audit off for 2 s, and then waited two terms.
It now audits as soon as it has settled, and needs no terms for a key that it copied as expired (`TestANewcomerFreesAKeyThatItCopiedAsExpiredWithoutWaitingTwoTerms`).

**Another, which a non-author found** by timing 20 keys at several retentions. A logged key was free after 35.8 s where 32 s are promised, and after 46.4 s where 46 s are.
A witness that asked the ledger just before that had forgotten the key waited two more terms. It now asks again at its next sweep (`TestAnExpiredKeyIsFreedAsSoonAsTheLedgerHasForgottenIt`), and the same runs took at most 30.0 s and 37.6 s.

The published keys also left out one that had just expired, so witnesses that had lost their map freed it at once. They now have it for the 21 s, unless it is from before a repair.
And a late result began the 21 s again, even days after the expiry (`TestALostSandboxExpiresAndItsLateResultIsStillDeliveredOnce`).
The non-author read the link's clock for idle links, drift, pauses and slow greetings, and found nothing beyond the cost above.

**Options that lost.** Counting from a witness's last vote fails, because any one witness that has dropped the key can open the slow path, and it may have missed that vote.
Marking the key only after the 21 s adds the two terms to them, which breaks the promise that a key is free after twice the retention plus 30 s.
