package linux

import (
	"context"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// An inspector reads a live sandbox's logs and stats. Its init keeps the logs, for its result. The worker has no copy, and hears
// of none unless somebody has asked.
type inspector struct {
	process *process

	mu      sync.Mutex
	turn    chan struct{} // full while the init has a question, so that readers cannot crowd out its other orders
	printed chan struct{} // closed when the init next says that there is more
}

func (r *inspector) join() (turn chan struct{}, printed <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.turn == nil {
		r.turn = make(chan struct{}, 1)
	}
	if r.printed == nil {
		r.printed = make(chan struct{})
	}
	return r.turn, r.printed
}

func (r *inspector) notePrinted() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.printed != nil {
		close(r.printed)
		r.printed = nil
	}
}

// ReadLogs implements runtime.Process.
func (r *inspector) ReadLogs(ctx context.Context, req *apiv1.ReadLogsRequest) (*apiv1.Logs, error) {
	p, timeUp := r.process, time.After(sandbox.Seconds(req.WaitS))
	for wasWoken := false; ; wasWoken = true {
		turn, printed := r.join()
		logs, err := askForLogs(ctx, p, turn, req)
		if err != nil || len(logs.Stdout)+len(logs.Stderr) > 0 || wasWoken && logs.Truncated {
			return logs, err
		}
		select {
		case <-printed:
		case <-timeUp:
			return logs, nil
		case <-p.live.Done():
			return nil, context.Cause(p.live)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// askForLogs keeps its turn until the init has answered, even if ctx ends first.
func askForLogs(ctx context.Context, p *process, turn chan struct{}, req *apiv1.ReadLogsRequest) (*apiv1.Logs, error) {
	select {
	case turn <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	var logs *apiv1.Logs
	answered := make(chan error, 1)
	go func() {
		defer func() { <-turn }()
		reply, err := p.branch(wire.OrderLogs, wire.LogOffsets(req))
		if err == nil {
			defer reply.Close()
			defer context.AfterFunc(p.live, reply.StopListening)()
			logs, err = reply.ReceiveLogs()
			err = p.explain(err)
		}
		answered <- err
	}()
	select {
	case err := <-answered:
		return logs, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
