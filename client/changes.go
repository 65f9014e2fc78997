package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// closeGrace is how long Close waits for calls that were given up on to be abandoned.
const closeGrace = 2 * time.Second

// changes keeps a call that changes a live sandbox from landing twice, or after a later call: see CallID in api.proto.
type changes struct {
	sessions sandbox.Sessions

	mu sync.Mutex
	// doubts has, by sandbox, what must be settled before the next call on it.
	doubts map[string][]*doubt
	// execs has each Exec under way whose key this client made up, by the channel that is closed when it has returned.
	execs map[chan struct{}]context.CancelFunc
}

// A doubt is about a call whose outcome is unknown. Once settle has had an answer, that call cannot land.
type doubt struct{ settle func(context.Context) error }

// change runs send with a new CallID. If its outcome stays unknown, the call is abandoned.
func (c *Client) change(ctx context.Context, id string, send func(*apiv1.CallID) error) error {
	if err := c.settle(ctx, id); err != nil {
		return err
	}
	callID := c.changes.sessions.Begin()
	defer c.changes.sessions.End(callID)
	err := send(callID)
	if isUnsettled(err) {
		c.doubt(id, func(ctx context.Context) error {
			_, err := call(ctx, c, (*scheduler).AbandonCall, &apiv1.AbandonCallRequest{Id: id, Call: callID}, manner{})
			return err
		})
	}
	return err
}

// isUnsettled reports whether a call that failed so may yet land. A refusal speaks only for its last attempt.
func isUnsettled(err error) bool {
	return errors.Is(err, ErrUnavailable) || errors.Is(err, ErrRefused)
}

// doubt begins to settle a call at once, for the sake of the sandbox's other clients.
func (c *Client) doubt(id string, settle func(context.Context) error) {
	c.changes.mu.Lock()
	defer c.changes.mu.Unlock()
	if c.changes.doubts == nil {
		c.changes.doubts = map[string][]*doubt{}
	}
	c.changes.doubts[id] = append(c.changes.doubts[id], &doubt{settle})
	go func() { _ = c.settle(c.open, id) }() // if this fails, the next call tries again
}

// settle returns nil once no call that this client has given up on can land in a sandbox.
func (c *Client) settle(ctx context.Context, id string) error {
	ch := &c.changes
	ch.mu.Lock()
	doubts := slices.Clone(ch.doubts[id])
	ch.mu.Unlock()
	for _, d := range doubts {
		if err := d.settle(ctx); isUnsettled(err) {
			return err
		}
		ch.mu.Lock()
		ch.doubts[id] = slices.DeleteFunc(ch.doubts[id], func(other *doubt) bool { return other == d })
		if len(ch.doubts[id]) == 0 {
			delete(ch.doubts, id)
		}
		ch.mu.Unlock()
	}
	return nil
}

// untilClose returns a context that Close ends. Close then waits for done, so that the caller can kill its command.
func (ch *changes) untilClose(ctx context.Context) (_ context.Context, done func()) {
	ctx, cancel := context.WithCancel(ctx)
	returned := make(chan struct{})
	ch.mu.Lock()
	defer ch.mu.Unlock()
	if ch.execs == nil {
		ch.execs = map[chan struct{}]context.CancelFunc{}
	}
	ch.execs[returned] = cancel
	return ctx, func() {
		cancel()
		close(returned)
		ch.mu.Lock()
		defer ch.mu.Unlock()
		delete(ch.execs, returned)
	}
}

// settleAll is the last try, before the client closes.
func (c *Client) settleAll() {
	ctx, cancel := context.WithTimeout(c.open, closeGrace)
	defer cancel()
	var settling sync.WaitGroup
	c.changes.mu.Lock()
	for id := range c.changes.doubts {
		settling.Go(func() { _ = c.settle(ctx, id) })
	}
	for returned, end := range c.changes.execs {
		end()
		settling.Go(func() {
			select {
			case <-returned:
			case <-ctx.Done():
			}
		})
	}
	c.changes.mu.Unlock()
	settling.Wait()
}
