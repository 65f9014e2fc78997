package state

import (
	"slices"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// Readers report the stored results that they find spoiled, and those that they find whole again. That changes only what a
// status says. Reads still try the store, which may be repaired.

// damaged reports whether the store was last seen to have spoiled the sandbox's result.
func (r *record) damaged() bool { return r.segment != 0 && r.resultLost }

func (s *State) noteDamage(damage *nodev1.Damage) {
	for _, id := range damage.Ids {
		if _, _, r := s.find(sandbox.IDOf(id)); r != nil && r.segment != 0 && !r.resultLost {
			r.resultLost = true
			s.runsByNumber[r.run].Damaged++
		}
	}
	for _, id := range damage.Sound {
		if _, _, r := s.find(sandbox.IDOf(id)); r != nil {
			s.forgetDamage(r)
		}
	}
}

func (s *State) forgetDamage(r *record) {
	if r.damaged() {
		r.resultLost = false
		s.runsByNumber[r.run].Damaged--
	}
}

// AnyDamaged reports whether any of some sandboxes reads result_lost because of the store.
func (s *State) AnyDamaged(ids []*nodev1.ID) bool {
	return slices.ContainsFunc(ids, func(id *nodev1.ID) bool {
		_, _, r := s.find(sandbox.IDOf(id))
		return r != nil && r.damaged()
	})
}
