package client

import (
	"context"
	"fmt"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// SetCPURequest changes the CPU that is reserved for a live sandbox, and returns once it has that much. Its full request waits
// in turn, and goes on waiting if ctx ends first. See docs/packing.md.
func (c *Client) SetCPURequest(ctx context.Context, id string, millis uint32) (details *apiv1.Details, err error) {
	err = c.change(ctx, id, func(callID *apiv1.CallID) (err error) {
		req := &apiv1.SetCpuRequestRequest{Id: id, CpuRequestMillis: millis, Call: callID}
		for {
			details, err = call(ctx, c, (*scheduler).SetCpuRequest, req, manner{})
			if err != nil || details.AwaitedCpuRequestMillis != millis {
				return err
			}
		}
	})
	if err == nil && details.CpuRequestMillis < millis {
		return nil, fmt.Errorf("%w: a later call has lowered the sandbox's CPU request", ErrConflict)
	}
	return details, err
}

// A command that waits for its turn is as silent as a scheduler that hangs, and loses its place if its call ends. So its sandbox is
// asked about, through the same scheduler: first after askOfQueueAfter, and then less often.
const askOfQueueAfter, askOfQueueEvery = 250 * time.Millisecond, 2 * time.Second

func (c *Command) isQueued(ctx context.Context, via *scheduler) bool {
	ctx, cancel := context.WithTimeout(ctx, c.client.config.AttemptTimeout)
	defer cancel()
	details, _ := via.Inspect(ctx, &apiv1.SandboxRequest{Id: c.ID}) // the call itself then fails, or is given up
	return details.GetAwaitedCpuRequestMillis() > 0
}

// awaitFirstOrQueue returns once a call has had its first event, or its sandbox is found in the queue. awaitTurn must follow.
func (c *Command) awaitFirstOrQueue(attempt context.Context, a *attachment) error {
	go func() {
		var err error
		a.first, err = a.events.Recv()
		a.answered <- err
	}()
	asking, stop := context.WithCancel(attempt)
	defer stop()
	queued := make(chan struct{})
	defer time.AfterFunc(askOfQueueAfter, func() {
		for !c.isQueued(asking, a.via) {
			if !ctxtime.Sleep(asking, askOfQueueEvery) {
				return
			}
		}
		close(queued)
	}).Stop()
	select {
	case err := <-a.answered:
		a.answered <- err
		return err
	case <-queued:
		return nil
	}
}

// awaitTurn reports whether a call has had its first event. Otherwise it has ended, and the next says why.
func (c *Command) awaitTurn(ctx context.Context, a *attachment) bool {
	for isQueued := true; ; isQueued = c.isQueued(ctx, a.via) {
		select {
		case err := <-a.answered:
			return err == nil
		case <-time.After(askOfQueueEvery):
		}
		if !isQueued {
			a.hangUp()
			return false
		}
	}
}
