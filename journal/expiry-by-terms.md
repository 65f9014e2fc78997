# Keys expire by terms, and the fast path stays open

**Problem.** A witness used to drop expired keys only as a new epoch began, and a new epoch has no fast path until
every seat has settled with the ledger. So a healthy cell needed its ledger for every create, for a moment, four times in each
retention. A ledger that froze in that moment allowed 0 creates where 364 were due (real sandboxes, `987c312`). We had
[written that price down](key-protocol.md#every-seat-settles-and-the-ledger-opens-the-fast-path), and thought it
rare. No test outlived a retention while it froze a ledger.

The epoch was there for one reason. A vote for a candidate can reach the ledger after the witnesses have dropped that candidate and
agreed on another, and something must refuse it.

| option | verdict |
|---|---|
| Expiry starts an epoch that stays fast | A witness refuses ballots of earlier epochs. If the ledger froze just after one claimant had heard of the new one, no other could learn it. Reasoned, not built |
| One witness leads: mark at all three, tell the ledger, drop at all three | Two more calls, expiry stops while any seat is silent, and either every key goes through the log or the ledger is read twice. Reasoned, not built |
| A witness asks the ledger to void earlier votes whenever it sweeps | With a short retention and a slow network, every slow path would be voided before it arrived. Reasoned, not built |
| **Terms** | Chosen: `cb52851` |

A term is a counter that the ledger raises every 30 s (sooner with a short retention, but at most every 3 s). **A ballot is good in
its own term and the next**, at the ledger and at every witness. So nobody needs to hear of a term promptly, and a frozen ledger, which
raises none, stops nothing. A witness that finds a candidate expired says so in its votes, and such a vote is never proposed. Two terms later its
earlier votes are void. It then asks the ledger about the key, and drops the candidate unless that is the logged winner.
The argument is the old one: the logged winner is always held by some witness. Nothing in it depends on time.

A key now stays about a minute past its audit, where it stayed up to a quarter of the retention. A create with such a key gets 410
from the witnesses alone.

## What we got wrong

- **Old disks.** When two disks differ on a key, the later epoch used to win. Now a key's two sandboxes can share an epoch, and the
  second may have reached one witness before the first reached another. So an entry carries the term of its *latest* vote, and
  a witness refuses ballots two terms old. The model fails without the second rule (`VOTE_IN_ANY_TERM`, 11.6 million states).
  **The search for the first, and for the whole with three claimants and two restarts, ran out of memory at 200 million states**, having found
  nothing. `TestAnOldDiskDoesNotBringBackAKeysEarlierSandbox` plays the case by hand. Three claimants over three epochs, which
  `models/large.txt` used to have, no longer fits either (215 million states, with nothing found). Two claimants do.
- **The model was too weak to need the new rules.** With the term check removed it still held: the stale entry in the ledger
  harms only a fourth claimant, and there were three. It now asserts that the ledger never has anything but the key's present sandbox.
- **We first kept any expired candidate whose key was logged.** The simulation's check that keys are freed could no longer fail,
  since it read the map through a copy, which now leaves expired keys out. Made to ask as a claimant does, it failed 3 seeds of 100:
  a loser stayed for as long as the winner was kept. Now the winner takes its place, which also makes a split key unanimous again.

## What remains

Replacing a witness still closes the fast path until the new panel has settled. That follows a fault, a drain, or the arrival of a
preferred witness; it is not routine. If the ledger freezes just then, that cell's keys wait for it.
