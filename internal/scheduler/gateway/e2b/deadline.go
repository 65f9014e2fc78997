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

// A cut that begins after the last yes goes unnoticed, so the worker is asked once more, as late as its link allows.
// That question has twice the first one's round trip, and answerSlack.
const answerSlack = 500 * time.Millisecond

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
	if asking.Err() == nil && time.Now().After(askAt) && time.Until(failAt) < answerSlack {
		return nil // so late a start is the worker's yes, and there may be no time for another
	}
	roundTrip, seen := s.awaitRunning(asking, id, key, askAt)
	askAgainAt := failAt.Add(-2*roundTrip - answerSlack)
	if seen && time.Now().Before(askAgainAt) {
		_, seen = s.awaitRunning(asking, id, key, askAgainAt)
	}
	if seen || ctx.Err() != nil {
		return nil
	}
	return errUnconfirmed
}

// awaitRunning asks the worker, from askAt on, until it says that the command is running or ctx ends.
func (s server) awaitRunning(ctx context.Context, id, key string, askAt time.Time) (roundTrip time.Duration, seen bool) {
	for wait := time.Until(askAt); ctxtime.Sleep(ctx, wait); wait = retryPause {
		asked := time.Now()
		details, _ := s.api.Inspect(ctx, &apiv1.SandboxRequest{Id: id})
		if slices.ContainsFunc(details.GetCommands(), func(c *apiv1.Details_Command) bool { return c.Key == key }) {
			return time.Since(asked), true
		}
	}
	return 0, false
}
