package client

import (
	"context"
	"slices"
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

func (s *scheduler) leaveIfCutOffFrom(call context.Context, id string) {
	if !s.checkingReach.TryLock() {
		return
	}
	defer time.AfterFunc(reachWithin, s.checkingReach.Unlock)
	p := s.pool
	p.mu.Lock()
	others := s.othersAnswering()
	p.mu.Unlock()
	reaches := func(other *scheduler) bool { return other.inspect(call, id, reachWithin/2) == nil }
	fails := func() bool {
		return apiv1.ErrorOf(s.inspect(call, id, reachWithin)).GetCode() == apiv1.Error_unavailable && call.Err() == nil
	}
	if len(others) > 0 && fails() && slices.ContainsFunc(others[:min(len(others), schedulersInUse)], reaches) && fails() {
		p.mu.Lock()
		defer p.mu.Unlock()
		s.shunnedUntil = time.Now().Add(shunFor)
		s.silence()
		s.probe()
	}
}

func (s *scheduler) inspect(ctx context.Context, id string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := s.Inspect(ctx, &apiv1.SandboxRequest{Id: id})
	return err
}
