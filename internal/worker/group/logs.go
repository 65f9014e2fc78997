package group

import (
	"cmp"
	"context"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// ReadLogs implements runtime.Process. Unlike other calls it does not wait for the group to be up, since logs say why one is not.
func (g *Group) ReadLogs(ctx context.Context, req *apiv1.ReadLogsRequest) (*apiv1.Logs, error) {
	waiting, cancel := context.WithTimeout(ctx, sandbox.Seconds(req.WaitS))
	defer cancel()
	g.mu.Lock()
	s, err := g.find(req.Service)
	if err != nil {
		g.mu.Unlock()
		return nil, err
	}
	g.await(waiting, func() bool { return g.ending != nil || s.process != nil })
	process := s.process
	g.mu.Unlock()
	if process == nil {
		return &apiv1.Logs{}, cmp.Or(g.loss(), context.Cause(g.live))
	}

	rest := req.CloneVT()
	until, _ := waiting.Deadline()
	rest.WaitS = time.Until(until).Seconds()
	logs, err := process.ReadLogs(ctx, rest)
	if err != runtime.ErrEnded {
		return logs, cmp.Or(g.loss(), err)
	} else if err := g.awaitEnd(s); err != nil {
		return nil, err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return inOnePiece(sandbox.LastLogs(s.result, req)), nil
}

// inOnePiece cuts logs to the size of a live sandbox's answers.
func inOnePiece(logs *apiv1.Logs) *apiv1.Logs {
	limit := runtime.OutputLimit{LeftBytes: sandbox.MaxLiveLogBytes}
	logs.Stderr = limit.Take(logs.Stderr)
	logs.Stdout = limit.Take(logs.Stdout)
	logs.More, logs.Ended = limit.Truncated, !limit.Truncated
	return logs
}

// Stats implements runtime.Process.
func (g *Group) Stats(ctx context.Context, name string) (*apiv1.Stats, error) {
	s, err := g.awaitUp(ctx, name)
	if err != nil {
		return nil, err
	}
	stats, err := s.process.Stats(ctx, "")
	return stats, g.explain(s, err)
}
