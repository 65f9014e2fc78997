package round

import (
	"cmp"
	"slices"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A Ballot is one round of asking one panel about some keys. A claim with no ID is a look-up.
type Ballot struct {
	panel     *nodev1.Panel
	claims    []*nodev1.Binding
	votes     [][]*nodev1.Binding // of each seat that has voted
	published []*nodev1.Binding
}

// NewBallot starts a round.
func NewBallot(panel *nodev1.Panel, claims []*nodev1.Binding) *Ballot {
	return &Ballot{panel: panel, claims: claims}
}

// Request returns what to send to a seat.
func (b *Ballot) Request(seat *nodev1.Seat) *nodev1.ClaimRequest {
	p := b.panel
	return &nodev1.ClaimRequest{Cell: p.Cell, Life: p.Life, Epoch: p.Epoch, Base: p.Base, Term: p.Term, Boot: seat.Boot, Claims: b.claims}
}

// Count takes a seat's reply. Each seat may be counted only once.
func (b *Ballot) Count(resp *nodev1.ClaimResponse) {
	if len(resp.GetHeld()) != len(b.claims) {
		return
	}
	switch resp.Standing {
	case nodev1.ClaimResponse_VOTES:
		b.votes = append(b.votes, resp.Held)
	case nodev1.ClaimResponse_PUBLISHED_ONLY:
		b.published = resp.Held
	}
}

// Winner returns a claim's outcome if the witnesses alone decide it, and otherwise nil. The outcome
// of a look-up has no ID if the key is not bound.
func (b *Ballot) Winner(i int) *nodev1.Binding {
	if b.published != nil && b.published[i].Id != nil {
		return b.published[i] // only winners are ever published
	}
	if !b.panel.Fast || len(b.votes) == 0 || len(b.votes) < len(b.panel.Seats) {
		return nil
	}
	first := b.votes[0][i]
	for _, vote := range b.votes[1:] {
		if !Same(vote[i], first) {
			return nil
		}
	}
	if Same(first, b.claims[i]) {
		return b.claims[i]
	}
	return first
}

// CanPropose reports whether the slow path is open: a witness has voted, or the cell has none.
func (b *Ballot) CanPropose() bool { return len(b.votes) > 0 || len(b.panel.Seats) == 0 }

// Propose returns what to ask the ledger about some claims, once CanPropose.
func (b *Ballot) Propose(indexes []int) *nodev1.DecideRequest {
	req := &nodev1.DecideRequest{Life: b.panel.Life, Epoch: b.panel.Epoch, Fast: b.panel.Fast, Term: b.panel.Term}
	for _, i := range indexes {
		req.Candidates = append(req.Candidates, b.proposal(i))
	}
	return req
}

// proposal is a candidate that some witness holds and has not seen expire, and the claimant's own by
// preference, since that one's worker is known to be alive. Failing that it only names the key.
func (b *Ballot) proposal(i int) *nodev1.Binding {
	claim := b.claims[i]
	if len(b.panel.Seats) == 0 {
		return claim
	}
	var other *nodev1.Binding
	for _, vote := range b.votes {
		switch held := vote[i]; {
		case held.Id == nil || held.Expired:
		case Same(held, claim):
			return claim
		default:
			other = held
		}
	}
	return cmp.Or(other, &nodev1.Binding{Key: claim.Key})
}

// Logged returns a claim's outcome, given the ledger's answer to its proposal. A key that the ledger
// does not have is not free while a witness holds an expired candidate for it. But that never decides a claim with a
// candidate, which another witness may have taken: it is put to the vote again.
func (b *Ballot) Logged(i int, winner *nodev1.Binding) *nodev1.Binding {
	if winner.Id == nil && b.claims[i].Id != nil {
		return nil
	}
	for _, vote := range b.votes {
		if vote[i].Expired && winner.Id == nil || (vote[i].Expired || vote[i].Doubtful) && Same(vote[i], winner) {
			return vote[i]
		}
	}
	held := slices.ContainsFunc(b.votes, func(vote []*nodev1.Binding) bool { return Same(vote[i], winner) })
	if !held && winner.Id != nil && !Same(winner, b.claims[i]) { // the ledger keeps a winner beyond its expiry
		winner = winner.CloneVT()
		winner.Doubtful = true
	}
	return winner
}

// Same reports whether two bindings name one sandbox, or both name none.
func Same(a, b *nodev1.Binding) bool { return sandbox.IDOf(a.Id) == sandbox.IDOf(b.Id) }

// Later reports whether panel a comes after panel b, which may be nil. Both are of one life.
func Later(a, b *nodev1.Panel) bool {
	if a.GetEpoch() != b.GetEpoch() {
		return a.GetEpoch() > b.GetEpoch()
	}
	if a.GetFast() != b.GetFast() {
		return a.GetFast()
	}
	return a.GetTerm() > b.GetTerm()
}

// Replaces reports whether a panel that comes from the cell's ledger takes the place of a known one, which may
// be nil. Lives have no order, so the ledger is taken at its word.
func Replaces(heard, known *nodev1.Panel) bool {
	return heard != nil && (heard.Life != known.GetLife() || Later(heard, known))
}

// Seated reports whether a run of a process is one of a panel's witnesses.
func Seated(panel *nodev1.Panel, boot uint64) bool {
	return slices.ContainsFunc(panel.GetSeats(), func(seat *nodev1.Seat) bool { return seat.Boot == boot })
}
