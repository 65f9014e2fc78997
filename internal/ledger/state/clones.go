package state

import (
	"github.com/swarmbox/swarmbox/internal/timing"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A machine that is cloned with its memory gives two workers one incarnation, and neither is the original. The ledger follows
// the first to publish, and tells the other that the incarnation has ended.

// forks reports whether two publishes cannot be of one process, since they give different times for the earlier one's number.
func forks(a, b *nodev1.PublishRequest) bool {
	if a.Number < b.Number {
		a, b = b, a
	}
	back := a.Number - b.Number
	return back < uint64(len(a.SentNs)) && len(b.SentNs) > 0 && a.SentNs[back] != b.SentNs[0]
}

// tooOldToCompare reports whether the last publish no longer has the time of an earlier one, which may then be a clone's. It renews
// nothing. The worker that made the last one has no need of that, since it has had an answer to a later one.
func tooOldToCompare(req, last *nodev1.PublishRequest) bool {
	return len(last.SentNs) > 0 && req.Number+uint64(len(last.SentNs)) <= last.Number
}

// cloneMayRun reports whether a sandbox that a goodbye did not account for may be running on a clone, whose lease has yet to run out.
func (s *State) cloneMayRun(inc *incarnation, seq uint64) bool {
	return inc.Last.Leaving && !inc.Retired && seq >= inc.Last.Settled && s.age(inc.EndedMs) < timing.FenceWithin
}
