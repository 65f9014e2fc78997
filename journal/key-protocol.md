# The key protocol, as built

The starting design had a model of the core: three witnesses, unanimity as the fast path, the ledger
as the slow path, and a newcomer that seals one old witness, copies it and lays the logged winners
over the copy. It left seven things open. This is how each was settled, and what was rejected. These
were decided by counterexample, on paper; what the protocol costs is in [keys.md](keys.md).

## Every seat settles, and the ledger opens the fast path

In the first model only a newcomer overlays the logged winners. That is safe while every epoch has a
newcomer. It breaks when a panel *shrinks*, as it does when a small cell drains: A and B hold c1, C
holds c2, c2 is logged, C leaves, and {A, B} are unanimous for c1. So now every seat overlays in
every epoch, and the fast path stays closed until all have told the ledger that they have.

That had a second use. The ledger now knows exactly the last epoch in which a fast decision could
have been made (the *base*). "Is this disk recent enough?" and "may this witness throw its map
away?" both became `stamp >= base`.

The price is that each new epoch sends claims through the ledger for a moment. If the ledger freezes
in exactly that moment, the cell's keys wait for it.

## Expiry rides on epochs

It [no longer does](expiry-by-terms.md).

| option | why not |
|---|---|
| Each witness drops a key on its own timer | A claimant reads c0 from B. All three drop c0, and c1 is decided fast. The delayed `Decide(c0)` is then logged, and the next overlay replaces c1. |
| The key carries a deadline: claim time + timeout + retention | Needs wall clocks, which jump. With the default timeout of an hour it also keeps five times as many keys. |
| Tombstones, and a bound on how long a `Decide` may be delayed | Safe only by timing, and it needs a third state in every vote. |
| **Mark in one epoch, drop as the next begins** | Chosen. The ledger already refuses a `Decide` of an old epoch, so the race above cannot happen, and there is no new mechanism. |

A witness with marked keys asks for a new epoch at most once in a quarter of the retention. As a side
effect, the code that replaces witnesses runs all the time, rather than only in emergencies.

One more race turned up while writing it: a witness reads logged winner c0, the ledger forgets c0,
c1 is logged, and the witness then lays c0 over c1. So the ledger forgets nothing while a panel is
settling.

And one that paper missed, and the [simulation](simulation.md) found: a witness votes for c1 while it
is settling, and then has c0 laid over it. The fast path opens, the ledger forgets c0, and the delayed
`Decide(c1)` is logged, while the panel is unanimous for c0. So once the fast path is open, the ledger
refuses votes from before it was. That costs one more round for the claims in flight at that moment.

A key that is asked for all the time could stay expired for good: the end-to-end test of expiry waited its
60 s in vain once in 36 runs (real). Witnesses whose audits are out of step drop a key in different epochs.
While a panel settled, a claimant proposed on the first vote, so the ledger logged the expired sandbox
again, and it was laid over the witness that had just dropped it, to be kept for another retention. Now a
claimant whose own candidate has no vote yet gives the other witnesses their usual 25 ms. With one witness
paused across an audit, 16 runs took 23 to 60 s before, and 25 to 30 s after.

## Orphans are pushed by witnesses

A worker can tell a client an ID and die before publishing it. That ID must reach the feed.

The first idea was for the ledger to ask every cell's witnesses when it gives a verdict. That misses
a claim which is still in flight, and it makes each verdict a call to every cell. Instead each
witness audits its own new keys every 2 s, in a batch, with the same call that it later uses for
expiry. For an orphan it first forces a decision on the key, and reports it only if it won.
Otherwise the feed would name IDs that no client was ever given.

## Losers leave no trace

A candidate that loses is never published. Each publish carries a *settled* mark instead: below it,
a missing record is a loser or has expired, and both can read `expired` since nobody was told of a
loser. The same mark is what keeps a result from counting twice after its record has gone.

## When the maps are gone

- All three witnesses restarted: any two disks stamped at or after the base are merged. A disk whose
  log has a hole in it does not count.
- Fewer than two such disks: the new witnesses answer from what the cells have published, since only
  winners are published, and abstain on every other key. They keep looking for the disks. After the
  retention and 90 s more, or `swarmbox accept-key-loss`, they start again from published state. The
  90 s is there because a witness that cannot hear its ledger stops voting after a minute.
- The last worker drains: it logs its whole map with the ledger, and the cell has no witnesses until
  a worker joins. Meanwhile the ledger logs any candidate.

## A worker that cannot find out

A worker never gives up a candidate, since it may have won. Left at that, a cell with no live
witness would tie up every slot in the fleet. So a worker refuses keys of a cell for as long as it
has claims there that no witness is answering.
