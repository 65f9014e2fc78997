package state

import (
	"slices"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A cell keeps the cancellations that another has missed. Their callers have returned, and may be using their runs anew. So each
// is only for the sandboxes that the absent cell had recorded by a time which it had told the scheduler before the call returned.

// maxKeptKills bounds those for a cell that is gone for good. The oldest are dropped. Their callers were promised nothing.
const maxKeptKills = 4096

func (s *State) keepKills(kills *nodev1.KeptKills) {
	s.dropKills(kills)
	kept := append(s.head.KeptKills, kills.Kills...)
	s.head.KeptKills = slices.Delete(kept, 0, max(0, len(kept)-maxKeptKills))
}

// dropKills drops those that the given ones make needless.
func (s *State) dropKills(kills *nodev1.KeptKills) {
	for _, done := range kills.Kills {
		s.head.KeptKills = slices.DeleteFunc(s.head.KeptKills, func(k *nodev1.KeptKill) bool {
			return k.Cell == done.Cell && k.Life == done.Life && k.Nonce == done.Nonce && k.SteadyMs <= done.SteadyMs && k.Run == done.Run
		})
	}
}

// KillsKeptFor returns those for one cell.
func (s *State) KillsKeptFor(cell uint32) []*nodev1.KeptKill {
	return slices.DeleteFunc(slices.Clone(s.head.KeptKills), func(k *nodev1.KeptKill) bool { return k.Cell != cell })
}

func (s *State) cellsOfKeptKills() (cells []uint32) {
	for _, k := range s.head.KeptKills {
		if !slices.Contains(cells, k.Cell) {
			cells = append(cells, k.Cell)
		}
	}
	return cells
}

func (s *State) killIsFor(k *nodev1.KeptKill, r *record) bool {
	// A copy of a call can be held up until after another has succeeded, and its time is then too late.
	if s.cancelNumbers[cancelKey{k.Run, k.Nonce}] != 0 {
		return false
	}
	return k.Life == s.Life() && r.state() < apiv1.State_exited && r.closedS != 0 && int64(r.closedS)*1000 <= k.SteadyMs
}
