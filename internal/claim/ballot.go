package claim

import (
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
	return &nodev1.ClaimRequest{Epoch: b.panel.Epoch, Base: b.panel.Base, Boot: seat.Boot, Claims: b.claims}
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
		if !same(vote[i], first) {
			return nil
		}
	}
	if same(first, b.claims[i]) {
		return b.claims[i]
	}
	return first
}

// CanPropose reports whether the slow path is open: a witness has voted, or the cell has none.
func (b *Ballot) CanPropose() bool { return len(b.votes) > 0 || len(b.panel.Seats) == 0 }

// NeedsNoMoreVotes reports whether further votes could change nothing: there is no fast path, and
// some witness holds each claim's own candidate. Proposing another sooner would be safe, but if that
// has expired and a witness has just dropped it, the ledger would hand it back, epoch after epoch.
func (b *Ballot) NeedsNoMoreVotes() bool {
	if b.panel.Fast || len(b.votes) == 0 {
		return false
	}
	for i, claim := range b.claims {
		if claim.Id != nil && b.Proposal(i) != claim {
			return false
		}
	}
	return true
}

// Proposal returns what to ask the ledger to log for a claim. It is a candidate that some witness
// holds, and the claimant's own by preference, since that one's worker is known to be alive.
func (b *Ballot) Proposal(i int) *nodev1.Binding {
	proposal := b.claims[i]
	for _, vote := range b.votes {
		switch held := vote[i]; {
		case held.Id == nil:
		case same(held, b.claims[i]):
			return b.claims[i]
		default:
			proposal = held
		}
	}
	return proposal
}

func same(a, b *nodev1.Binding) bool { return sandbox.IDOf(a.Id) == sandbox.IDOf(b.Id) }

// Later reports whether panel a comes after panel b, which may be nil.
func Later(a, b *nodev1.Panel) bool {
	return a.GetEpoch() > b.GetEpoch() || a.GetEpoch() == b.GetEpoch() && a.GetFast() && !b.GetFast()
}
