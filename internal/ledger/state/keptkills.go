package state

import (
	"slices"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A cell keeps the cancellations that another has missed. Their callers have returned, and may be using their runs anew. So each
// is only for the sandboxes that the absent cell had recorded by a time which it had told the scheduler before the call returned.
// An attempt that its caller gave up can come after that, so a call's time is the earliest that any cell has for any of its attempts.

// maxKeptKills bounds those for a cell that is gone for good. The oldest are dropped. Their callers were promised nothing.
const maxKeptKills = 4096

func (s *State) keepKills(kills *nodev1.KeptKills) {
	for _, k := range kills.Kills {
		if i := slices.IndexFunc(s.head.KeptKills, k.SameCallAndCell); i >= 0 {
			s.head.KeptKills[i] = s.head.KeptKills[i].NoLaterThan(k)
		} else {
			k = k.CloneVT()
			k.Resume = s.resumeLike(k.Run)
			s.head.KeptKills = append(s.head.KeptKills, k)
		}
	}
	s.head.KeptKills = slices.Delete(s.head.KeptKills, 0, max(0, len(s.head.KeptKills)-maxKeptKills))
}

func (s *State) dropKills(kills *nodev1.KeptKills) {
	for _, done := range kills.Kills {
		if i := slices.IndexFunc(s.head.KeptKills, done.SameCallAndCell); i >= 0 {
			s.head.KeptKills[i] = s.head.KeptKills[i].NoLaterThan(done)
			s.head.KeptKills[i].Done = true
		}
	}
}

// KillsKeptFor returns those that are yet to be carried out in one cell.
func (s *State) KillsKeptFor(cell uint32) []*nodev1.KeptKill {
	return slices.DeleteFunc(slices.Clone(s.head.KeptKills), func(k *nodev1.KeptKill) bool { return k.Cell != cell || k.Done })
}

// FindKills returns what the cell knows of any attempt of some calls.
func (s *State) FindKills(calls []*nodev1.KeptKill) *nodev1.FoundKills {
	found := &nodev1.FoundKills{Cancelled: slices.ContainsFunc(calls, s.hasCancelled)}
	for _, k := range s.head.KeptKills {
		if slices.ContainsFunc(calls, k.SameCall) {
			found.Kills = append(found.Kills, k)
		}
	}
	return found
}

func (s *State) hasCancelled(call *nodev1.KeptKill) bool {
	return s.cancelNumbers[cancelKey{call.Run, call.Nonce}] != 0
}

func (s *State) cellsOfKeptKills() (cells []uint32) {
	for _, k := range s.head.KeptKills {
		if !k.Done && !slices.Contains(cells, k.Cell) {
			cells = append(cells, k.Cell)
		}
	}
	return cells
}

func (s *State) killIsFor(k *nodev1.KeptKill, r *record) bool {
	// A copy of a call can be held up until after another has succeeded, and its time is then too late. The cell knows that only for a while.
	if s.hasCancelled(k) || k.Repeat && s.age(k.SteadyMs) > max(cancelMemory, s.Retention())/2 {
		return false
	}
	return k.Life == s.Life() && r.state() < apiv1.State_exited && r.closedS != 0 && int64(r.closedS)*1000 <= k.SteadyMs
}
