package check

import (
	"cmp"
	"slices"

	"github.com/swarmbox/swarmbox/internal/lab/history"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	rankAccepted = iota + 1
	rankRunning
	rankEnded
)

func rank(state apiv1.State) int {
	switch state {
	case apiv1.State_accepted:
		return rankAccepted
	case apiv1.State_running:
		return rankRunning
	case apiv1.State_exited, apiv1.State_lost:
		return rankEnded
	}
	return 0
}

// A claim is a state that the system told a client, through any call.
type claim struct {
	sent, returned history.Time
	state          apiv1.State
	record         history.Record
}

func (s *sandbox) claims(withCreates bool) []claim {
	var claims []claim
	for _, r := range s.reads {
		if r.Code == history.OK {
			claims = append(claims, claim{r.Sent, r.Returned, r.State, r})
		}
	}
	for _, l := range s.losses {
		state := apiv1.State_lost
		if l.Exited {
			state = apiv1.State_exited
		}
		claims = append(claims, claim{l.At, l.At, state, l})
	}
	for _, c := range s.creates {
		// A create that found its sandbox may say that it does not know the state, and so claim nothing.
		silent := c.State == apiv1.State_unknown && c.Stale
		if withCreates && c.Code == history.OK && c.ID == s.id && !silent {
			claims = append(claims, claim{c.Sent, c.Returned, c.State, c})
		}
	}
	return claims
}

// order applies P6.
func (j *judge) order(s *sandbox) {
	if len(s.reads)+len(s.losses) == 0 && len(s.creates) == 1 && s.creates[0].State == apiv1.State_accepted {
		return
	}
	if j.forward(forwardOnly, s.claims(false)) {
		j.forward(retryForwardOnly, s.claims(true))
	}
	var exit *history.Read
	for _, r := range s.reads {
		if r.Code != history.OK {
			expired := r.Code == apiv1.Error_expired && r.Returned.Add(j.e) > s.lastSignOfLife().Add(j.retention)
			j.require(forwardOnly, r.Code == apiv1.Error_unavailable || expired, "an accepted ID was not found", s.accepted, r)
			continue
		}
		if r.State == apiv1.State_exited {
			exit = cmp.Or(exit, r)
			j.require(forwardOnly, r.ExitCode == exit.ExitCode && r.Reason == exit.Reason, "an exit changed", exit, r)
		}
		j.truthful(s, r)
	}
}

// forward compares each claim with the furthest of those that had returned before it was sent.
func (j *judge) forward(r rule, bySent []claim) bool {
	byReturned := slices.Clone(bySent)
	slices.SortFunc(bySent, func(a, b claim) int { return cmp.Compare(a.sent, b.sent) })
	slices.SortFunc(byReturned, func(a, b claim) int { return cmp.Compare(a.returned, b.returned) })
	var furthest, ended claim
	for _, c := range bySent {
		for ; len(byReturned) > 0 && byReturned[0].returned.Add(j.e) < c.sent; byReturned = byReturned[1:] {
			if rank(byReturned[0].state) >= rank(furthest.state) {
				furthest = byReturned[0]
			}
		}
		if !j.holds(r, rank(c.state) >= max(rank(furthest.state), rankAccepted)) {
			j.broke(r, "a state went back", furthest.record, c.record)
			return false
		}
		if rank(c.state) == rankEnded {
			if ended.record != nil && ended.state != c.state {
				j.broke(r, "a terminal state changed", ended.record, c.record)
				return false
			}
			ended = c
		}
	}
	return true
}

// truthful requires that what a read says had really happened.
func (j *judge) truthful(s *sandbox, r *history.Read) {
	p := s.proc
	switch r.State {
	case apiv1.State_running:
		// A payload's first report comes a moment after it is executed, and it may die in between.
		by := s.bound.Add(startWithin)
		diedUnseen := s.blind || s.killedBy(by) || j.mayHaveTaken(s, by)
		j.require(stateIsTrue, p != nil && p.Started <= r.Returned.Add(startWithin) || p == nil && diedUnseen, "a sandbox read running with no process", r, p)
	case apiv1.State_exited:
		j.require(stateIsTrue, p == nil || p.Alive <= r.Returned.Add(j.e), "a sandbox read exited while its process was alive", r, p)
		if why := j.wrongExit(s, r.Reason, r.ExitCode, r.Returned); !j.holds(stateIsTrue, why == "") {
			j.broke(stateIsTrue, why, s.offer, r, p)
		}
	}
}

// freshness applies P7, and P9's deadline.
func (j *judge) freshness(s *sandbox) {
	w := s.worker
	for _, r := range s.reads {
		if !j.mayFailRead(s, r) {
			j.require(readsAnswered, r.Code != apiv1.Error_unavailable, "a read failed with no fault on its scheduler or ledger", r)
		}
		if r.Code != history.OK {
			continue
		}
		if truth := s.rankAt(r.Sent.Add(-maxStatusLag - j.e)); truth > rankAccepted {
			known := j.knownRank(s, r)
			if known > rankAccepted {
				j.require(statusLag, rank(r.State) >= known, "a read was over 5 s behind a reachable worker", s.fault(), s.proc, r)
			}
			if known < truth {
				j.require(staleIsFlagged, rank(r.State) >= truth || r.Stale, "a read was over 5 s behind, and did not say so", s.fault(), s.proc, r)
			}
		}
		for _, cut := range w.silent {
			if s.bound.Add(j.e) < cut.until && r.Sent > cut.from.Add(lostWithin+j.e) {
				j.require(lostInTime, rank(r.State) == rankEnded, "a sandbox was not lost 15 s after its worker fell silent", s.accepted, cut.cause, r)
			}
		}
	}
}

// knownRank returns the least that a read must show, because the worker has had 5 s to publish it.
// Trouble that came after those excuses nothing.
func (j *judge) knownRank(s *sandbox, r *history.Read) int {
	p, w, inDoubt := s.proc, s.worker, j.awaitsVerdict(s, r)
	if p.Gone != 0 && r.Sent > j.knownBy(w, p.Gone) && !inDoubt {
		return rankEnded
	}
	if known := j.knownBy(w, p.Started); r.Sent > known && !(inDoubt && j.mayHaveTaken(s, known)) {
		return rankRunning
	}
	return rankAccepted
}

// awaitsVerdict says whether P9 governs a read although the worker is back: a fault of the last 15 s
// may have taken this very sandbox.
func (j *judge) awaitsVerdict(s *sandbox, r *history.Read) bool {
	if result := first(s.delivered); result != nil && result.At.Add(j.e) < r.Sent {
		return false
	}
	p, w := s.proc, s.worker
	// No fault takes an exit that was recorded, unless it takes the disk too.
	racedFence := func(f interval) bool {
		return p.Finished.Add(recordWithin+j.e) > f.from.Add(earliestFence) &&
			p.Finished < max(f.until, f.from.Add(fenceAfter)).Add(j.e)
	}
	if p.Finished != 0 && !j.touches(w.halted, p.Finished, recordWithin) &&
		!slices.ContainsFunc(w.fences, racedFence) && !w.faults.hit(erases|damages, p.Finished, r.Returned) {
		return false
	}
	// The worker then had 5 s in which to publish the end, so no later fault can hide it.
	endKnown := j.knownBy(w, orForever(p.Gone))
	diedIn := func(f interval) bool {
		return f.from <= min(endKnown, r.Sent) && r.Sent <= f.from.Add(lostWithin+j.e) &&
			max(p.Started, p.Alive) <= min(f.from.Add(fenceAfter), r.Sent).Add(j.e)
	}
	// A crash takes only what began before the restart.
	crashed := func(f interval) bool { return diedIn(f) && p.Started <= f.until.Add(j.e) }
	// A fence may come after its cut has healed, but then only to what neither ended nor was killed.
	fenced := func(f interval) bool {
		return diedIn(f) && (p.Alive <= f.until.Add(j.e) || p.Finished == 0 && !s.killedBy(p.Alive))
	}
	return slices.ContainsFunc(w.crashes, crashed) || slices.ContainsFunc(w.fences, fenced)
}

// rankAt returns the least that had surely happened by t.
func (s *sandbox) rankAt(t history.Time) int {
	switch p := s.proc; {
	case p == nil || p.Started > t:
		return rankAccepted
	case orForever(p.Gone) > t:
		return rankRunning
	}
	return rankEnded
}

// loss applies the rest of P9 to the first report that a sandbox was lost.
func (j *judge) loss(s *sandbox) {
	if len(s.reads)+len(s.losses) == 0 {
		return
	}
	w, p := s.worker, s.proc
	lost := claim{returned: forever}
	for _, c := range s.claims(true) {
		if c.state == apiv1.State_lost && c.returned < lost.returned {
			lost = c
		}
	}
	if l := first(s.losses); l != nil && l.Exited {
		explained := j.mayHaveTaken(s, min(l.At, j.shippedBy(s))) || j.damaged(s, l.At)
		j.require(lossExplained, explained, "a result was lost, and no fault explains it", s.accepted, p, s.fault(), l)
	}
	if lost.record == nil {
		return
	}
	// An exit that had 5 s in which to be published can no longer become a loss.
	by := lost.returned
	if p != nil && p.Gone != 0 {
		by = min(by, j.knownBy(w, p.Gone))
	}
	explained := j.mayHaveTaken(s, by) || j.mayHaveAbandoned(s, by) || j.mayHaveEvicted(s)
	j.require(lossExplained, explained, "a sandbox was lost, and no fault explains it", s.accepted, p, s.fault(), lost.record)
	if p != nil && p.Alive != 0 {
		j.deadBy(lostIsDead, w, p, lost.returned, "it was reported lost", lost.record)
	}
}
