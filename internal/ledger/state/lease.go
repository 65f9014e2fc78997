package state

import (
	"math"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// A cell takes about one publish in this time, until its workers are down to one a second each.
	lingerPerWorker = time.Millisecond
	maxLinger       = timing.PublishEvery
)

type incarnation struct {
	*ledgerv1.Incarnation
	records []record // in order of seq
	labels  map[uint64]*ledgerv1.Labels

	// When this replica applied its last renewal. That is later than the worker sent it, so a count
	// from here outlasts the worker's own.
	renewedAt time.Time
	// When it applied the publishes that ArrivedMs and CurrentMs date.
	arrivedAt, currentAt time.Time
}

func (inc *incarnation) number() uint32 { return inc.Worker.Incarnation }

// sinceLastPublish leaves out repeats. After a checkpoint is restored, only renewedAt is set.
func (inc *incarnation) sinceLastPublish(now time.Time) time.Duration {
	return min(now.Sub(inc.arrivedAt), now.Sub(inc.renewedAt))
}

func (s *State) liveIncarnation(number uint32) *incarnation {
	if inc := s.incarnations[number]; inc != nil && !inc.Ended {
		return inc
	}
	return nil
}

func (s *State) join(req *nodev1.JoinRequest, now time.Time) {
	if req.Worker == nil || s.Joined(req) != nil {
		return
	}
	if old := s.liveIncarnation(req.Previous); old != nil && old.Worker.Name == req.Worker.Name {
		s.end(old)
	}
	worker := req.Worker.CloneVT()
	worker.Incarnation = s.head.NextIncarnation
	s.head.NextIncarnation++
	inc := &incarnation{
		Incarnation: &ledgerv1.Incarnation{
			Worker:    worker,
			JoinNonce: req.Nonce,
			Last:      &nodev1.PublishRequest{Cancels: s.Cancels()},
			ArrivedMs: s.head.ClockMs,
			CurrentMs: s.head.ClockMs,
		},
		renewedAt: now,
		arrivedAt: now,
		currentAt: now,
	}
	s.incarnations[inc.number()] = inc
	s.live = append(s.live, inc)
	s.readdress(worker)
}

// Joined answers a join that has been applied, and returns nil if it has no live incarnation.
func (s *State) Joined(req *nodev1.JoinRequest) *nodev1.JoinResponse {
	for _, inc := range slices.Backward(s.live) {
		if inc.JoinNonce == req.Nonce && inc.Worker.Name == req.Worker.GetName() {
			return &nodev1.JoinResponse{Incarnation: inc.number(), Cancels: inc.Last.Cancels}
		}
	}
	return nil
}

// Publish returns the command for a publish that has just arrived. It renews the lease only if it
// echoes the latest acknowledgement, and soon: a worker that cannot hear the ledger is about to
// fence itself, and its publishes must not put off the verdict.
func (s *State) Publish(req *nodev1.PublishRequest, now time.Time) *ledgerv1.Command {
	inc := s.incarnations[req.Incarnation]
	ahead := inc == nil || req.Echo > inc.Last.Number // acknowledged by a replica that is ahead of this one
	fresh := ahead || req.Echo == inc.Last.Number && inc.sinceLastPublish(now) < timing.EchoAge
	return &ledgerv1.Command{Publish: &ledgerv1.Publish{Request: req, Fresh: fresh, ArrivedMs: s.ClockMs(now)}}
}

func (s *State) publish(p *ledgerv1.Publish, now time.Time) {
	req := p.Request
	inc := s.liveIncarnation(req.GetIncarnation())
	if inc == nil || inc.Worker.Name != req.Name || req.Number < inc.Last.Number {
		return
	}
	if p.Fresh && req.Number > inc.Renewed {
		inc.Renewed, inc.renewedAt = req.Number, now
	}
	if req.Number == inc.Last.Number {
		return
	}
	for _, change := range req.Changes {
		s.step(inc, change)
	}
	inc.CurrentMs, inc.ArrivedMs = inc.ArrivedMs, p.ArrivedMs
	inc.currentAt, inc.arrivedAt = inc.arrivedAt, now
	changes := req.Changes
	req.Changes = nil
	inc.Last = req.CloneVT()
	req.Changes = changes

	s.hearWitness(inc)
	if req.Leaving {
		s.end(inc)
	}
}

// Published answers a publish that has been applied.
func (s *State) Published(req *nodev1.PublishRequest) *nodev1.PublishResponse {
	resp := &nodev1.PublishResponse{Panel: s.head.Panel, Cancels: s.Cancels()}
	inc := s.liveIncarnation(req.Incarnation)
	if inc == nil || inc.Worker.Name != req.Name {
		resp.Ended = true
		return resp
	}
	resp.LingerMs = s.lingerMs()
	resp.Renewed = inc.Renewed >= req.Number
	resp.CancelledRuns = s.cancelledSince(req.Cancels)
	return resp
}

func (s *State) lingerMs() uint32 {
	return uint32(min(time.Duration(len(s.live))*lingerPerWorker, maxLinger).Milliseconds())
}

func (s *State) verdicts(now time.Time, leader bool) (commands []*ledgerv1.Command) {
	if !leader {
		now = now.Add(-timing.FollowerDelay)
	}
	for _, inc := range s.live {
		silence := now.Sub(inc.renewedAt)
		if silence >= timing.LostAfter || silence >= timing.HurriedLostAfter && s.publishedAge(inc, now) >= timing.HurryAge {
			verdict := &ledgerv1.Verdict{Incarnation: inc.number(), Renewed: inc.Renewed}
			commands = append(commands, &ledgerv1.Command{Verdict: verdict})
		}
	}
	return commands
}

func (s *State) verdict(v *ledgerv1.Verdict) {
	if inc := s.liveIncarnation(v.Incarnation); inc != nil && inc.Renewed == v.Renewed {
		s.end(inc)
	}
}

// end closes all of an incarnation's sandboxes, and tells their feeds.
func (s *State) end(inc *incarnation) {
	inc.Ended, inc.EndedMs = true, s.steadyMs()
	s.live = slices.DeleteFunc(s.live, func(other *incarnation) bool { return other == inc })
	for i := range inc.records {
		switch r := &inc.records[i]; r.state() {
		case apiv1.State_running:
			s.lose(inc, r)
		case apiv1.State_exited:
			s.loseResult(inc, r)
		}
	}
}

// quiet reports whether a worker has been silent while the ledger was listening.
func (s *State) quiet(inc *incarnation) bool {
	return s.appliedAt.Sub(inc.renewedAt) > timing.QuietAfter && s.appliedAt.Sub(s.resumedAt) > timing.QuietAfter
}

// publishedAge bounds how old a live incarnation's published state is. The cell's clock stops while
// the whole ledger is down, so a replica knows no bound until it has heard from the worker itself.
func (s *State) publishedAge(inc *incarnation, now time.Time) time.Duration {
	if !s.heardSinceCatchUp(inc) {
		return math.MaxInt64
	}
	age := s.ageByCellClock(inc, now)
	if inc.currentAt.Before(s.caughtUpAt) {
		// The one publish that it has heard may have been repeated all through the outage.
		return max(age, now.Sub(inc.renewedAt)+timing.FenceWithin)
	}
	return age
}

func (s *State) ageByCellClock(inc *incarnation, now time.Time) time.Duration {
	return time.Duration(s.ClockMs(now)-inc.CurrentMs) * time.Millisecond
}

func (s *State) heardSinceCatchUp(inc *incarnation) bool {
	return !s.caughtUpAt.IsZero() && !inc.renewedAt.Before(s.caughtUpAt)
}

// warm reports whether every worker that is in touch has had time to publish since the replica
// caught up. Until then, another replica can answer for more of them.
func (s *State) warm(now time.Time) bool {
	return !s.caughtUpAt.IsZero() && now.Sub(s.caughtUpAt) > timing.LogPause
}
