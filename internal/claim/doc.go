// Package claim gives each idempotency key one sandbox, with only workers on the usual path.
//
// A key has a home cell, whose ledger seats a panel of three workers as its witnesses. A witness
// holds the first candidate that it sees for each key. A candidate is put to all three in a round:
//
//   - If all three hold the same candidate, that is the key's sandbox. This is the fast path.
//   - Otherwise the ledger is asked to log a candidate that some witness of the present epoch holds,
//     and the first logged wins. This is the slow path.
//
// The two agree because a fast winner is held by every witness, so nothing else can be logged; and
// a logged winner is held by one, so nothing else can be unanimous.
//
// Anyone may run a round, but workers leave it to one witness, the relay, which runs one for all
// the claims that reach it together. They try the seats in order, so raced keys meet at the first.
// A worker whose claims a scheduler has already gathered runs their first round itself.
//
// Any change of seats is a new epoch, which has no fast path until every seat has settled. To
// settle, a witness gets the map of the last fast epoch (the base), if it lacks it, and lays the
// logged winners over it. Once the fast path is open, the ledger refuses the votes that came before.
// If every witness of the base has restarted, the map is merged from their disks. Unless one is known to be whole, that
// takes all of them, and what the cells have published is added.
//
// Time passes in terms, which close nothing. A ballot is good in its own term and the next. A
// witness that finds a candidate expired says so in its votes, and nobody proposes it on those. Two
// terms later its earlier votes are void, and it drops the candidate unless the ledger has logged it.
//
// A worker abandons a candidate that is still undecided timing.DecideWithin after its offer was sent, and no key is freed
// sooner than timing.KeyKept after its sandbox has expired. So a create that began while the key had a sandbox never starts
// another. An abandoned candidate never runs. It may have won, or may yet, and then the witnesses report it as lost.
//
// A witness may still hold a loser when the key is freed, and that can then win. Its votes are doubtful by then, so a scheduler
// asks its ledger. That has heard by then that it lost or was abandoned, or else says that its worker's news is held up.
//
// A key is put only to a panel whose share has it, and a change of share is a new epoch. To move some keys, their cell begins an
// epoch without them. Once every seat has settled in that, each holds all of their winners, and no more can be decided. The
// other cell logs what one seat holds, and only then begins an epoch with them. A claim that was undecided is made again there.
//
// Packages round and witness are the protocol, and do no network I/O. Claimant and Keeper drive them.
// models/claim.pml is the same protocol for a model checker.
package claim
