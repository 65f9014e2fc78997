package client

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A scheduler that is cut off from a sandbox's worker holds the calls on that sandbox, and still answers probes. So when
// such a call is slow, the sandbox is inspected through each scheduler.
const (
	// A scheduler is cut off if it twice gives no answer within reachWithin, and between those another takes half of that.
	reachWithin = 500 * time.Millisecond
	// shunFor is how long it is then left alone, since only a call can show that the cut has ended.
	shunFor = 5 * time.Second
)

// watchReach watches a slow call on a sandbox until it ends.
func (s *scheduler) watchReach(call context.Context, id string) {
	for ; call.Err() == nil; ctxtime.Sleep(call, 2*reachWithin) {
		s.leaveIfCutOffFrom(call, id)
	}
}

// A cut is between a scheduler and a worker, which is known by the beginning of its sandboxes' IDs.
type cut struct {
	from   *scheduler
	worker string
}

func (s *scheduler) cutFrom(id string) cut {
	for range 2 {
		id = id[:max(strings.LastIndexByte(id, '-'), 0)]
	}
	return cut{s, id}
}

// isCutFrom and hasCut are called with mu held.
func (s *scheduler) isCutFrom(id string, now time.Time) bool {
	return len(s.pool.cuts) > 0 && id != "" && now.Before(s.pool.cuts[s.cutFrom(id)])
}

func (s *scheduler) hasCut() bool { return time.Now().Before(s.cutUntil) }

func (s *scheduler) leaveIfCutOffFrom(call context.Context, id string) {
	if !s.checkingReach.TryLock() {
		return
	}
	defer time.AfterFunc(reachWithin, s.checkingReach.Unlock)
	p := s.pool
	p.mu.Lock()
	isKnown, others := s.isCutFrom(id, time.Now()), s.othersAnswering()
	others = others[:min(len(others), schedulersInUse)]
	for c := range p.cuts {
		if c.from != s && c.from.answering.Err() != nil && !slices.Contains(others, c.from) {
			others = append(others, c.from)
		}
	}
	p.mu.Unlock()
	reaches := func(other *scheduler) bool { return other.inspect(call, id, reachWithin/2) == nil }
	fails := func() bool {
		return apiv1.ErrorOf(s.inspect(call, id, reachWithin)).GetCode() == apiv1.Error_unavailable && call.Err() == nil
	}
	if isKnown || len(others) == 0 || !fails() {
		return
	}
	if at := slices.IndexFunc(others, reaches); at >= 0 && fails() {
		s.leaveFor(others[at], id)
	}
}

// leaveFor shuns a scheduler, unless every other has a cut too. A call then avoids only those that are cut from its own worker.
func (s *scheduler) leaveFor(other *scheduler, id string) {
	p, now := s.pool, time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.cuts == nil {
		p.cuts = map[cut]time.Time{}
	}
	maps.DeleteFunc(p.cuts, func(_ cut, until time.Time) bool { return now.After(until) })
	s.cutUntil = now.Add(shunFor)
	p.cuts[s.cutFrom(id)] = s.cutUntil
	s.silence()
	if slices.ContainsFunc(s.othersAnswering(), func(other *scheduler) bool { return !other.hasCut() }) {
		s.shunnedUntil = s.cutUntil
		s.probe()
		return
	}
	for _, each := range [...]*scheduler{s, other} {
		if each.shunnedUntil = now; each.answering.Err() != nil {
			each.answering, each.silence = context.WithCancel(context.Background())
		}
	}
}

func (s *scheduler) inspect(ctx context.Context, id string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := s.Inspect(ctx, &apiv1.SandboxRequest{Id: id})
	return err
}
