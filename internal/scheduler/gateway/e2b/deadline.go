package e2b

import (
	"context"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// At a command's deadline, E2B's SDK raises a timeout by its own clock, which blames the program. A network that is cut gives no
// error so soon. So shortly before the deadline the worker is asked whether the command still runs, and without its yes the call fails.

// The worker is asked, and the call is failed, so long before the deadline. For a short timeout they are these shares of it.
const (
	askBefore, failBefore = 2500 * time.Millisecond, 500 * time.Millisecond
	askShare, failShare   = 0.75, 0.15
)

var errUnconfirmed = sandbox.Unavailable("the command's time is nearly up, and its worker has not confirmed that it is still running")

// overrunning returns errUnconfirmed just before ctx's deadline, unless the command has been seen to run shortly before that.
// It returns nil if ctx ends first. attached is closed once the command has started.
func (s server) overrunning(ctx context.Context, id, key string, attached <-chan struct{}) error {
	deadline, has := ctx.Deadline()
	if !has {
		return nil
	}
	before := func(most time.Duration, share float64) time.Time {
		return deadline.Add(-min(most, time.Duration(share*float64(time.Until(deadline)))))
	}
	askAt, failAt := before(askBefore, askShare), before(failBefore, failShare)
	asking, stop := context.WithDeadline(ctx, failAt)
	defer stop()
	select {
	case <-attached:
	case <-asking.Done():
	}
	for wait := time.Until(askAt); ctxtime.Sleep(asking, wait); wait = retryPause {
		details, _ := s.api.Inspect(asking, &apiv1.SandboxRequest{Id: id})
		if slices.ContainsFunc(details.GetCommands(), func(c *apiv1.Details_Command) bool { return c.Key == key }) {
			return nil
		}
	}
	if ctx.Err() != nil {
		return nil
	}
	return errUnconfirmed
}
