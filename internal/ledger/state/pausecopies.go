package state

import (
	"cmp"
	"slices"
	"time"

	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// Cells keep comparing their paused runs, and copy each other's calls where those differ. So one that was absent, added or
// repaired catches up in the same way. Notes have the paused runs too, since a repaired cell may be the only one.

const (
	// copiedCalls is more of a run's calls than race at once.
	copiedCalls = 4
	// A pause that is this near its expiry is not copied, or it would come back in the cell that ended it first.
	pauseExpirySkew = 10 * time.Minute
)

// lastCalls returns up to so many of a run's calls, for another cell. The latest is first, so that no other holds for a moment.
func (s *State) lastCalls(p *ledgerv1.RunPause, count int) (calls []*nodev1.SetRunPausedRequest) {
	for _, c := range slices.Backward(p.Calls[max(0, len(p.Calls)-count):]) {
		calls = append(calls, &nodev1.SetRunPausedRequest{
			Run: p.Run, Paused: c.Paused, Nonce: c.Nonce, Order: c.Order, Kill: c.Kill, Inherited: true,
		})
	}
	if len(calls) > 0 {
		calls[0].Paused = p.Paused
	}
	for _, call := range calls {
		if p.Paused {
			call.AgeMs = s.age(p.AtMs).Milliseconds()
		}
	}
	return calls
}

// PauseCalls returns the call that holds for each paused run.
func (s *State) PauseCalls() *nodev1.PauseCalls {
	all := &nodev1.PauseCalls{}
	for _, p := range s.head.RunPauses {
		if p.Paused {
			all.Calls = append(all.Calls, s.lastCalls(p, 1)...)
		}
	}
	return all
}

// ComparePauses answers another cell. isWhole says that this one has lost no calls.
func (s *State) ComparePauses(req *nodev1.ReadPausesRequest, isWhole bool) *nodev1.PauseCalls {
	resp, theirs := &nodev1.PauseCalls{LeftOut: s.killsThatLeftOut(req.Cell)}, map[string]bool{}
	for _, call := range req.Paused {
		theirs[call.Run] = true
		switch p := s.pauseOf(call.Run); {
		case len(p.Calls) == 0 && req.Repaired && isWhole && call.Order < s.head.LatestPauseOrder: // its end has been forgotten
			resp.Calls = append(resp.Calls, &nodev1.SetRunPausedRequest{Run: call.Run, Nonce: call.Nonce + 1, Order: call.Order, Inherited: true})
		case !p.Paused:
			resp.Calls = append(resp.Calls, s.lastCalls(p, copiedCalls)...)
		}
	}
	for _, p := range s.head.RunPauses {
		if p.Paused && !theirs[p.Run] && s.age(p.AtMs) < longestPause-pauseExpirySkew {
			resp.Calls = append(resp.Calls, s.lastCalls(p, copiedCalls)...)
		}
	}
	return resp
}

// pausesStamp is what orders the present list of paused runs among those in notes.
func (s *State) pausesStamp() *nodev1.Notes_Pauses {
	return &nodev1.Notes_Pauses{LatestOrder: s.head.LatestPauseOrder, Version: s.head.PausedRuns.GetVersion()}
}

// owesPauses reports whether the notes lack that list, or will soon. An empty one counts, since it ends the pauses on an old disk.
func (s *State) owesPauses() bool {
	version := s.head.PausedRuns.GetVersion()
	if s.AwaitsNotes() { // a list that is only partly restored must not outrank the whole one
		return false
	}
	return version != s.head.NotedPauses.GetVersion() || version != 0 && s.age(s.head.PausesNotedMs) > s.ResultRetention()/renewalsPerRetention
}

func (s *State) pausesToNote() *nodev1.Notes_Pauses {
	list := s.pausesStamp()
	for _, call := range s.PauseCalls().Calls {
		list.Calls = append(list.Calls, &nodev1.Notes_Pauses_Call{Run: call.Run, Nonce: call.Nonce, Order: call.Order})
	}
	return list
}

// readPauses takes an earlier life's list, if it is the latest so far. Calls of this life hold against it, by their orders.
func (s *State) readPauses(list *nodev1.Notes_Pauses) {
	r := s.head.Recovery
	if !s.AwaitsNotes() || cmp.Or(cmp.Compare(list.GetLatestOrder(), r.Pauses.GetLatestOrder()), cmp.Compare(list.GetVersion(), r.Pauses.GetVersion())) <= 0 {
		return
	}
	r.Pauses = &nodev1.Notes_Pauses{LatestOrder: list.LatestOrder, Version: list.Version}
	s.head.LatestPauseOrder = max(s.head.LatestPauseOrder, list.LatestOrder)
	s.head.PausedRuns = &nodev1.PausedRuns{Version: max(s.head.PausedRuns.GetVersion(), list.Version), Runs: s.head.PausedRuns.GetRuns()}
	s.head.RunPauses = slices.DeleteFunc(s.head.RunPauses, func(p *ledgerv1.RunPause) bool {
		outdated := p.Paused && p.Calls[len(p.Calls)-1].Order <= list.LatestOrder
		if outdated {
			s.listPaused(p, false)
		}
		return outdated
	})
	for _, c := range list.Calls {
		s.setRunPaused(&nodev1.SetRunPausedRequest{Run: c.GetRun(), Paused: true, Nonce: c.GetNonce(), Order: c.GetOrder(), BeganMs: s.head.ClockMs, Inherited: true})
	}
}
