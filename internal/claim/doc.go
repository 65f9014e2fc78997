// Package claim gives each idempotency key one sandbox, with only workers on the usual path.
//
// A key has a home cell, whose ledger seats a panel of three workers as its witnesses. A witness
// holds the first candidate that it sees for each key. A worker that wants to start a sandbox
// sends its candidate to all three:
//
//   - If all three hold the same candidate, that is the key's sandbox. This is the fast path.
//   - Otherwise it asks the ledger to log a candidate that some witness of the present epoch holds,
//     and the first logged wins. This is the slow path.
//
// The two agree because a fast winner is held by every witness, so nothing else can be logged; and
// a logged winner is held by one, so nothing else can be unanimous.
//
// Any change to a panel is a new epoch, which has no fast path until every seat has settled. To
// settle, a witness gets the map of the last fast epoch (the base), if it lacks it, and lays the
// logged winners over it. Expired keys are dropped only as an epoch begins, so that within an epoch
// a witness never changes its vote for any but the logged winner, and not at all once the fast path
// is open. From then on the ledger refuses the votes that came before.
//
// Witness, Ballot and Merge are the protocol, and do no network I/O. Keeper and Claimant drive them.
// models/claim.pml is the same protocol for a model checker.
package claim
