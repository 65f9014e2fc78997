package state

import (
	"cmp"
	"slices"
	"time"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A cell keeps the cancellations that another has missed. Their callers have returned, and may be using their runs anew. So each
// is only for the sandboxes that the absent cell had recorded by a time which it had told the scheduler before the call returned.
// An attempt that its caller gave up can come after that, so a call's time is the earliest that any cell has for any of its attempts.

// maxKeptKills bounds those for a cell that is gone for good. The oldest are dropped. Their callers were promised nothing.
const maxKeptKills = 4096

// maxToldKills bounds what the absent cell is told at once. It refuses any attempt of those calls, since a scheduler that has
// one may reach no other cell.
const maxToldKills = 256

func (s *State) keepKills(kills *nodev1.KeptKills) {
	for _, k := range kills.Kills {
		if i := slices.IndexFunc(s.head.KeptKills, k.SameCallAndCell); i >= 0 {
			s.head.KeptKills[i] = s.head.KeptKills[i].NoLaterThan(k)
		} else {
			k = k.CloneVT()
			k.Resume = s.resumeFor(k)
			if k.UnixMs != 0 {
				k.KeptMs = s.head.ClockMs
			}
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

// killsThatLeftOut returns the latest that are kept for a cell, or were until just now.
func (s *State) killsThatLeftOut(cell uint32) []*nodev1.KeptKill {
	kills := slices.DeleteFunc(slices.Clone(s.head.KeptKills), func(k *nodev1.KeptKill) bool {
		return k.Cell != cell || k.Done && s.cancelOf(k.Run, k.Nonce) == nil
	})
	return kills[max(0, len(kills)-maxToldKills):]
}

// KnowsOfKill reports whether the cell has some attempt of a kill's call, for the same absent cell.
func (s *State) KnowsOfKill(k *nodev1.KeptKill) bool {
	return slices.ContainsFunc(s.head.KeptKills, k.SameCallAndCell)
}

// FindKills returns what the cell keeps for any attempt of some calls.
func (s *State) FindKills(calls []*nodev1.KeptKill) *nodev1.FoundKills {
	found := &nodev1.FoundKills{}
	for _, k := range s.head.KeptKills {
		if slices.ContainsFunc(calls, k.SameCall) {
			found.Kills = append(found.Kills, k.CloneVT())
		}
	}
	return found
}

// DateKills adds to FindKills all that depends on the time, and dates the first of the calls.
func (s *State) DateKills(calls []*nodev1.KeptKill, now time.Time) *nodev1.FoundKills {
	found := s.FindKills(calls)
	for _, k := range found.Kills {
		k.AgeMs = s.ClockMs(now) - k.KeptMs
	}
	if len(calls) > 0 {
		run, logged := calls[0].Run, s.cancelOf(calls[0].Run, calls[0].Nonce)
		order := cmp.Or(orderOf(s.pauseOf(run), calls[0].Nonce), logged.GetRequest().GetResume().GetOrder())
		found.Now, found.Date = s.Now(now), s.pauseDate(run, false, order, now)
		if logged != nil {
			found.Cells = logged.Cells
		}
	}
	return found
}

func (s *State) hasCancelled(call *nodev1.KeptKill) bool {
	run := s.runs[call.Run]
	return s.cancelOf(call.Run, call.Nonce).GetRequest().GetBegan() != nil || run != nil && slices.Contains(run.OldCancels, call.Nonce)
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
	// A copy of a call can be held up until after another has succeeded, and its time is then too late.
	if s.hasCancelled(k) || k.Life != s.Life() || r.state() >= apiv1.State_exited || r.closedS == 0 {
		return false
	}
	afterMs := int64(r.closedS)*1000 - k.SteadyMs
	return afterMs <= 0 || afterMs <= 1000 && k.Entries != 0 && r.offset != 0 && int32(r.offset-uint32(k.Entries)) <= 0
}
