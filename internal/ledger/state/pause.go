package state

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// Whether a run is paused is a register that every cell has a copy of. A call takes an order above any that a cell has seen,
// or the one that an earlier attempt of it took, and the call with the highest order holds. So cells agree however calls race,
// and no copy of a call undoes a later one. A kill takes an order too, as a resume. Workers are told the whole list of paused runs.
// pausecopies.go has how a cell gets the calls that it has missed. See journal/pausing.md.

const (
	// MaxPausedRuns keeps that list small enough for the answer that renews a lease.
	MaxPausedRuns = 512
	// maxRunPauses bounds the runs whose calls are remembered, and keptPauseCalls those of each.
	maxRunPauses, keptPauseCalls = 1 << 14, 64
	// A tenant gets one of so many shares of both bounds, so that it cannot keep the others from pausing.
	TenantPauseShares = 8
	// A request that is older than pauseWindow is void, since the calls that came after it may soon be forgotten.
	pauseWindow = cancelMemory / 2
	// By longestPause, all that a call paused have timed out.
	longestPause = sandbox.MaxPause + sandbox.MaxTimeout
)

func (s *State) findPause(run string) (int, *ledgerv1.RunPause) {
	i, found := slices.BinarySearchFunc(s.head.RunPauses, run, func(p *ledgerv1.RunPause, run string) int { return strings.Compare(p.Run, run) })
	if !found {
		return i, nil
	}
	return i, s.head.RunPauses[i]
}

func (s *State) isPaused(run string) bool {
	_, p := s.findPause(run)
	return p.GetPaused()
}

// pauseOf returns a run's calls. If it has none of its own, they are just its latest kills, and are not kept.
// Most runs that are killed are never paused, and must not take the room of those that are.
func (s *State) pauseOf(run string) *ledgerv1.RunPause {
	if _, p := s.findPause(run); p != nil {
		return p
	}
	p := &ledgerv1.RunPause{Run: run}
	kills := s.killResumes[run]
	for _, kill := range kills[max(0, len(kills)-keptPauseCalls):] {
		addCall(p, callOf(kill))
	}
	return p
}

func callOf(req *nodev1.SetRunPausedRequest) *ledgerv1.RunPause_Call {
	return &ledgerv1.RunPause_Call{Nonce: req.Nonce, Order: req.Order, Paused: req.Paused, Kill: req.Kill}
}

// PauseOrder returns the order of a call that has been applied, or 0.
func (s *State) PauseOrder(req *nodev1.SetRunPausedRequest) uint64 {
	return orderOf(s.pauseOf(req.Run), req.Nonce)
}

func orderOf(p *ledgerv1.RunPause, nonce uint64) uint64 {
	for _, call := range p.GetCalls() {
		if call.Nonce == nonce {
			return call.Order
		}
	}
	return 0
}

// DatePause is read before a call is sent. It returns nil if the cell has no room for it.
func (s *State) DatePause(req *nodev1.SetRunPausedRequest, now time.Time) *nodev1.PauseDate {
	order := s.PauseOrder(req)
	if order == 0 && !s.hasRoomFor(req) {
		return nil
	}
	return s.pauseDate(req.Run, req.Paused, order, now)
}

func (s *State) pauseDate(run string, paused bool, order uint64, now time.Time) *nodev1.PauseDate {
	date := &nodev1.PauseDate{ClockMs: s.ClockMs(now), LatestOrder: s.head.LatestPauseOrder, Order: order}
	if calls := s.pauseOf(run).Calls; len(calls) > 0 {
		date.RunOrder = calls[len(calls)-1].Order
	}
	date.Replaced = order != 0 && date.RunOrder > order && s.isPaused(run) != paused
	if r := s.head.Recovery; r != nil {
		date.RepairedMs = new(date.ClockMs - s.head.LeaptMs - r.BeganMs)
	}
	return date
}

// hasRoomFor is always true of the resume of a run that is paused.
func (s *State) hasRoomFor(req *nodev1.SetRunPausedRequest) bool {
	_, p := s.findPause(req.Run)
	fits := func(among []*ledgerv1.RunPause, shares int) bool {
		paused := 0
		for _, other := range among {
			if other.Paused {
				paused++
			}
		}
		return (p != nil || len(among) < maxRunPauses/shares) && (!req.Paused || p.GetPaused() || paused < MaxPausedRuns/shares)
	}
	var own []*ledgerv1.RunPause
	if tenant := sandbox.TenantOf(req.Run); tenant != "" {
		first, _ := s.findPause(sandbox.Scoped(tenant, ""))
		end, _ := s.findPause(sandbox.Scoped(tenant, "\xff"))
		own = s.head.RunPauses[first:end]
	}
	return fits(own, TenantPauseShares) && fits(s.head.RunPauses, 1)
}

// TakesPause reports whether a call would add to what the cell has. Two attempts of a call can take different orders in different
// cells, and the earlier then holds in all.
func (s *State) TakesPause(req *nodev1.SetRunPausedRequest) bool {
	if order := s.PauseOrder(req); order != 0 {
		return req.Inherited && req.Order < order
	}
	// Sandboxes that another cell's kill is for stay paused until it reaches this one.
	run := s.runs[req.Run]
	wakesTheKilled := req.Inherited && req.Kill && s.isPaused(req.Run) && run != nil && run.Counts.Running > 0 && !s.AwaitsFirstPanel()
	return s.hasRoomFor(req) && !wakesTheKilled && !(req.Inherited && s.cancelledWithNoOrder(req.Run))
}

func (s *State) setRunPaused(req *nodev1.SetRunPausedRequest) {
	if !s.TakesPause(req) || s.head.ClockMs-req.BeganMs > pauseWindow.Milliseconds() {
		return
	}
	p := s.pauseOf(req.Run)
	if i, kept := s.findPause(req.Run); kept == nil {
		p.AtMs, s.head.RunPauses = s.steadyMs()-req.AgeMs, slices.Insert(s.head.RunPauses, i, p)
	} else {
		p.Calls[len(p.Calls)-1].Paused = p.Paused // which an earlier version's checkpoint lacks
	}
	s.abandonKills(req)
	for _, nonce := range req.Abandoned {
		if orderOf(p, nonce) == 0 {
			addCall(p, &ledgerv1.RunPause_Call{Nonce: nonce, Order: max(req.Order, 1) - 1, Paused: req.Paused, Kill: req.Kill})
		}
	}
	if addCall(p, callOf(req)) {
		s.listPaused(p, p.Calls[len(p.Calls)-1].Paused)
	}
	p.AtMs, s.head.LatestPauseOrder = max(p.AtMs, s.steadyMs()-req.AgeMs), max(s.head.LatestPauseOrder, req.Order)
}

// addCall reports whether the call is the latest, or takes another order in place of one that it had.
func addCall(p *ledgerv1.RunPause, call *ledgerv1.RunPause_Call) bool {
	moved := orderOf(p, call.Nonce) != 0
	p.Calls = slices.DeleteFunc(p.Calls, func(other *ledgerv1.RunPause_Call) bool { return other.Nonce == call.Nonce })
	p.Calls = slices.Delete(p.Calls, 0, max(0, len(p.Calls)+1-keptPauseCalls))
	place, _ := slices.BinarySearchFunc(p.Calls, call, func(a, b *ledgerv1.RunPause_Call) int {
		return cmp.Or(cmp.Compare(a.Order, b.Order), cmp.Compare(a.Nonce, b.Nonce))
	})
	p.Calls = slices.Insert(p.Calls, place, call)
	return moved || place == len(p.Calls)-1
}

// listPaused replaces the list, since answers that are on their way share it.
func (s *State) listPaused(p *ledgerv1.RunPause, paused bool) {
	if paused == p.Paused {
		return
	}
	hash := sandbox.RunHash(p.Run)
	runs := slices.DeleteFunc(slices.Clone(s.head.PausedRuns.GetRuns()), func(other uint64) bool { return other == hash })
	if paused {
		runs = append(runs, hash)
	}
	p.Paused, p.Version = paused, s.head.PausedRuns.GetVersion()+1
	s.head.PausedRuns = &nodev1.PausedRuns{Version: p.Version, Runs: runs}
}

// endPause is for a run that has been killed, whose name may be used anew.
func (s *State) endPause(c *ledgerv1.Cancel) {
	resume := c.Request.Resume
	switch _, p := s.findPause(c.Request.Run); {
	case resume == nil: // in an earlier version's log
		if p.GetPaused() && !c.Overtaken {
			s.listPaused(p, false)
			p.AtMs = s.steadyMs()
		}
	case p != nil || len(resume.Abandoned) > 0:
		s.setRunPaused(resume)
	}
	s.head.LatestPauseOrder = max(s.head.LatestPauseOrder, resume.GetOrder())
}

// resumeFor returns the call that ends a run's pause in a cell which has missed its kill, or nil.
func (s *State) resumeFor(k *nodev1.KeptKill) *nodev1.SetRunPausedRequest {
	if resume := s.cancelOf(k.Run, k.Nonce).GetRequest().GetResume(); resume != nil {
		return resume
	}
	_, p := s.findPause(k.Run)
	if p == nil || p.Paused {
		return nil
	}
	last := p.Calls[len(p.Calls)-1]
	return &nodev1.SetRunPausedRequest{Run: p.Run, Nonce: last.Nonce + 1, Order: last.Order} // just after that one
}

// cancelledWithNoOrder is for an earlier version's log, in which a life inherited pauses only in its first epoch.
func (s *State) cancelledWithNoOrder(run string) bool {
	number := s.latestCancels[run]
	return number != 0 && s.killResumes[run] == nil && s.cancelsAfter(number - 1)[0].AtMs >= s.head.EpochBeganMs
}

// expirePauses keeps a paused run's calls for as long as it is paused. It ends the pause of one that has been forgotten.
func (s *State) expirePauses(keepsResumes bool) {
	s.head.RunPauses = slices.DeleteFunc(s.head.RunPauses, func(p *ledgerv1.RunPause) bool {
		forgotten := s.age(p.AtMs) > longestPause
		if forgotten {
			s.listPaused(p, false)
		}
		return s.age(p.AtMs) > max(cancelMemory, s.Retention()) && !p.Paused && (forgotten || !keepsResumes)
	})
}

// tellPauses waits until the worker has heard of every cancellation, or it could resume sandboxes that it is about to kill.
func (s *State) tellPauses(req *nodev1.PublishRequest, resp *nodev1.PublishResponse) {
	if req.Pauses.GetVersion() < s.head.PausedRuns.GetVersion() && !resp.MoreCancels {
		resp.PausedRuns = s.head.PausedRuns
	}
}

// hearPauses takes a worker's word. If that is too long to keep, callers wait until it has got further.
func (inc *incarnation) hearPauses(progress *nodev1.PauseProgress) {
	if len(progress.GetBusyRuns())+len(progress.GetHeldUpRuns()) <= maxKillingRuns {
		inc.Last.Pauses = progress
	}
}

// PauseOutcome answers a call that has been applied. It returns nil while some worker has yet to hear of it, or is still at work.
func (s *State) PauseOutcome(req *nodev1.SetRunPausedRequest) *nodev1.SetRunPausedResponse {
	outcome, hash := &nodev1.SetRunPausedResponse{}, sandbox.RunHash(req.Run)
	if s.isPaused(req.Run) != req.Paused { // a later call has replaced it
		return outcome
	}
	if s.lastLifeMayRun() { // those workers hear of nothing
		return nil
	}
	_, p := s.findPause(req.Run)
	for _, inc := range s.live {
		progress := inc.Last.Pauses
		if progress.GetVersion() < p.GetVersion() || slices.Contains(progress.GetBusyRuns(), hash) {
			return nil
		}
		outcome.HeldUp = outcome.HeldUp || slices.Contains(progress.GetHeldUpRuns(), hash)
	}
	return outcome
}
