package e2b

import (
	"context"
	"slices"
	"sync"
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

// A command that takes this long to start, beyond its two round trips, has not had its time. Nor has one whose worker has paused.
const slowStart = time.Second

var errUnconfirmed = sandbox.Unavailable("the call's time is nearly up, and its worker is silent or has held it up")

// watchDeadline returns a context that overrunning can end, with errUnconfirmed as its cause. A call that is no command has
// neither key nor attached, and any answer of its worker confirms it.
func (s server) watchDeadline(ctx context.Context, id, key string, attached <-chan struct{}) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		if err := s.overrunning(ctx, id, key, attached); err != nil {
			cancel(err)
		}
	})
	return ctx, func() {
		cancel(nil)
		watching.Wait()
	}
}

// overrunning returns errUnconfirmed just before ctx's deadline, unless the command has had its time, and has been seen to run shortly before that.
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
	began := time.Now()
	if attached != nil {
		select {
		case <-attached:
		case <-asking.Done():
		}
	}
	startTook := time.Since(began)
	if asking.Err() == nil && time.Now().After(askAt) && time.Until(failAt) < answerSlack && startTook < slowStart {
		return nil // so late a start is the worker's yes, and there may be no time for another
	}
	yes, roundTrip := s.awaitRunning(asking, id, key, askAt)
	askAgainAt := failAt.Add(-2*roundTrip - answerSlack)
	if yes != nil && time.Now().Before(askAgainAt) {
		yes, _ = s.awaitRunning(asking, id, key, askAgainAt)
	}
	if yes != nil {
		paused := yes.SincePauseS != nil && *yes.SincePauseS < time.Since(began).Seconds()
		if !paused && startTook < 2*roundTrip+slowStart {
			return nil
		}
	}
	<-asking.Done() // it may yet end in time
	if ctx.Err() != nil {
		return nil
	}
	return errUnconfirmed
}

// awaitRunning asks the worker, from askAt on, until it says that the command is running. It returns nil if ctx ends first.
func (s server) awaitRunning(ctx context.Context, id, key string, askAt time.Time) (_ *apiv1.Details, roundTrip time.Duration) {
	for wait := time.Until(askAt); ctxtime.Sleep(ctx, wait); wait = retryPause {
		asked := time.Now()
		details, err := s.api.Inspect(ctx, &apiv1.SandboxRequest{Id: id})
		if key == "" && err == nil || slices.ContainsFunc(details.GetCommands(), func(c *apiv1.Details_Command) bool { return c.Key == key }) {
			return details, time.Since(asked)
		}
	}
	return nil, 0
}
