package state

import (
	"slices"

	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
)

// Receipts do not order two lives that never heard of each other, as after a rebuild, or two repairs from one backup. The store does.
// Each life has a mark there, and one that follows a loss takes no worker until its mark is written. So a log that is told of a mark
// which it does not know has been given up for a later life.

// StoreMark is zero while the log's founding stands for it in the store.
func (s *State) StoreMark() uint64 { return s.head.StoreMark }

// AwaitsStoreMark reports whether a life that follows a loss has yet to be marked in the store.
func (s *State) AwaitsStoreMark() bool {
	h := s.head
	return s.FollowsALoss() && (len(h.StoredFoundings) == 0 || h.StoreMark != 0 && !slices.Contains(h.StoredFoundings, h.StoreMark))
}

// acceptLoss begins a life, unless the log's generation has one.
func (s *State) acceptLoss(c *ledgerv1.Command) {
	s.beginLife(c.Found, c.Generation)
	if c.AwaitsMark && s.Life() == c.Found {
		s.head.StoreMark = c.Found
	}
}

// NewFoundings returns those of the store's marks which this log has not been told of.
func (s *State) NewFoundings(stored []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(stored), func(f uint64) bool { return slices.Contains(s.head.StoredFoundings, f) })
}

// noteFoundings takes a list of the store's marks. A life's first list has its own and those before it, so any other came later.
func (s *State) noteFoundings(stored []uint64) {
	h := s.head
	first := len(h.StoredFoundings) == 0
	if !first && s.AwaitsStoreMark() {
		if !slices.Contains(stored, h.StoreMark) {
			return // it was made for the last life
		}
		first = true
	}
	later := s.NewFoundings(stored)
	h.RolledBack = len(later) > 0 && !first
	h.StoredFoundings = append(h.StoredFoundings, later...)
}
