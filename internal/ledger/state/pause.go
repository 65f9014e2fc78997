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
// and no copy of a call undoes a later one. Workers are told the whole list of paused runs. See journal/pausing.md.

const (
	// MaxPausedRuns keeps that list small enough for the answer that renews a lease.
	MaxPausedRuns = 512
	// maxRunPauses bounds the runs whose calls are remembered, and keptPauseCalls those of each.
	maxRunPauses, keptPauseCalls = 1 << 14, 64
	// A tenant gets one of so many shares of both bounds, so that it cannot keep the others from pausing.
	TenantPauseShares = 8
	// A request that is older than pauseWindow is void, since the calls that came after it may soon be forgotten.
	pauseWindow = cancelMemory / 2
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

// PauseOrder returns the order of a call that has been applied, or 0.
func (s *State) PauseOrder(req *nodev1.SetRunPausedRequest) uint64 {
	_, p := s.findPause(req.Run)
	return orderOf(p, req.Nonce)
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
	return &nodev1.PauseDate{ClockMs: s.ClockMs(now), LatestOrder: s.head.LatestPauseOrder, Order: order}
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

func (s *State) setRunPaused(req *nodev1.SetRunPausedRequest) {
	if s.PauseOrder(req) != 0 || !s.hasRoomFor(req) || s.head.ClockMs-req.BeganMs > pauseWindow.Milliseconds() {
		return
	}
	if req.Inherited && s.cancelledInThisLife(req.Run) {
		return
	}
	i, p := s.findPause(req.Run)
	if p == nil {
		p = &ledgerv1.RunPause{Run: req.Run}
		s.head.RunPauses = slices.Insert(s.head.RunPauses, i, p)
	}
	for _, nonce := range req.Abandoned {
		if orderOf(p, nonce) == 0 {
			addCall(p, nonce, max(req.Order, 1)-1)
		}
	}
	if addCall(p, req.Nonce, req.Order) {
		s.listPaused(p, req.Paused)
	}
	p.AtMs, s.head.LatestPauseOrder = s.steadyMs(), max(s.head.LatestPauseOrder, req.Order)
}

// addCall reports whether the call is the latest.
func addCall(p *ledgerv1.RunPause, nonce, order uint64) bool {
	p.Calls = slices.Delete(p.Calls, 0, max(0, len(p.Calls)+1-keptPauseCalls))
	call := &ledgerv1.RunPause_Call{Nonce: nonce, Order: order}
	place, _ := slices.BinarySearchFunc(p.Calls, call, func(a, b *ledgerv1.RunPause_Call) int {
		return cmp.Or(cmp.Compare(a.Order, b.Order), cmp.Compare(a.Nonce, b.Nonce))
	})
	p.Calls = slices.Insert(p.Calls, place, call)
	return place == len(p.Calls)-1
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
func (s *State) endPause(run string) {
	if _, p := s.findPause(run); p != nil && s.isPaused(run) {
		s.listPaused(p, false)
		p.AtMs = s.steadyMs()
	}
}

// resumeLike returns the call that ends a run's pause in a cell which has missed its end here, or nil.
func (s *State) resumeLike(run string) *nodev1.SetRunPausedRequest {
	_, p := s.findPause(run)
	if p == nil || p.Paused {
		return nil
	}
	call := lastCall(p)
	call.Nonce++ // which puts it just after that one
	return call
}

func lastCall(p *ledgerv1.RunPause) *nodev1.SetRunPausedRequest {
	last := p.Calls[len(p.Calls)-1]
	return &nodev1.SetRunPausedRequest{Run: p.Run, Paused: p.Paused, Nonce: last.Nonce, Order: last.Order}
}

// PauseCalls returns the call that holds for each paused run.
func (s *State) PauseCalls() *nodev1.PauseCalls {
	all := &nodev1.PauseCalls{}
	for _, p := range s.head.RunPauses {
		if p.Paused {
			all.Calls = append(all.Calls, lastCall(p))
		}
	}
	return all
}

// cancelledInThisLife is only for a life's first epoch, in which it inherits pauses.
func (s *State) cancelledInThisLife(run string) bool {
	number := s.latestCancels[run]
	return number != 0 && s.cancelsAfter(number - 1)[0].AtMs >= s.head.EpochBeganMs
}

// expirePauses keeps a paused run's calls for as long as it is paused. It ends the pause of one that has been forgotten.
func (s *State) expirePauses() {
	s.head.RunPauses = slices.DeleteFunc(s.head.RunPauses, func(p *ledgerv1.RunPause) bool {
		if s.age(p.AtMs) > sandbox.MaxPause+sandbox.MaxTimeout { // by when all that it paused have timed out
			s.listPaused(p, false)
		}
		return s.age(p.AtMs) > max(cancelMemory, s.Retention()) && !p.Paused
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
