package e2b

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// At a call's deadline E2B's SDK raises a timeout by its own clock, which blames the program. So a call fails as the
// platform's fault just before that, unless the worker has said that the command has used up nearly all of its time. A
// slow start, a cut, a stall and a freeze all keep the worker from saying so.
const (
	// answerMargin, or a tenth of a shorter timeout, is left for the failure to reach the caller.
	answerMargin = 75 * time.Millisecond
	// A command may be short of a hundredth of its time, within these bounds. The worker counts at most 0.3 s of a freeze, so
	// one that is longer than sandbox.MaxFrozen always leaves a command shorter than that.
	leastShortfall, mostShortfall = 300 * time.Millisecond, 500 * time.Millisecond
	// After that word the worker must go on answering, or the command's end may be on its way. That is checked lastMargin
	// before the deadline.
	maxSilence, lastMargin = 120 * time.Millisecond, 25 * time.Millisecond
	askEvery               = 20 * time.Millisecond
)

var errOutOfTime = sandbox.Unavailable("the call's time is nearly up, and the platform has delayed it or cannot say how it is going")

// beforeDeadline returns a context that ends with errOutOfTime just before ctx's deadline, if it has one.
func beforeDeadline(ctx context.Context) (context.Context, context.CancelFunc) {
	deadline, has := ctx.Deadline()
	if !has {
		return context.WithCancel(ctx)
	}
	return context.WithDeadlineCause(ctx, deadline.Add(-min(answerMargin, time.Until(deadline)/10)), errOutOfTime)
}

// unlessOverrun is beforeDeadline for a call that follows a command. If the command is seen to overrun, the context lasts
// until the deadline itself, and then ends with errTimedOut. attached is closed once the command is running.
func unlessOverrun(call context.Context, attached <-chan struct{}, ask stopwatch) (_ context.Context, stop func()) {
	deadline, has := call.Deadline()
	if !has {
		return context.WithCancel(call)
	}
	timeout := time.Until(deadline)
	owed := timeout - min(max(timeout/100, leastShortfall), mostShortfall)
	ctx, end := context.WithCancelCause(context.WithoutCancel(call))
	call, stopWatching := context.WithCancel(call)
	asking, stopAsking := beforeDeadline(call)
	var watching sync.WaitGroup
	watching.Go(func() {
		defer stopAsking()
		ctxtime.Sleep(asking, owed)
		select {
		case <-attached:
		case <-asking.Done():
		}
		if !ask.overruns(call, asking, owed, deadline.Add(-min(lastMargin, timeout/10))) {
			end(errOutOfTime)
			return
		}
		<-call.Done()
		end(errTimedOut)
	})
	return ctx, func() {
		stopWatching()
		watching.Wait()
	}
}

// unlessSlowToStart returns a context that ends with ctx, or with errOutOfTime if attached is not closed within restTimeout.
// The SDKs wait for a command's start only for their timeout for requests, which they do not send.
func unlessSlowToStart(ctx context.Context, attached <-chan struct{}) context.Context {
	ctx, end := context.WithCancelCause(ctx)
	go func() {
		select {
		case <-time.After(restTimeout):
			end(errOutOfTime)
		case <-attached:
		case <-ctx.Done():
		}
	}()
	return ctx
}

// A stopwatch asks a command's worker how much time the command has had in this call.
type stopwatch func(context.Context) (elapsed time.Duration, running bool)

// stopwatchOf is given a command as it was when the call began.
func (s server) stopwatchOf(id string, before *apiv1.Details_Command) stopwatch {
	return func(ctx context.Context) (time.Duration, bool) {
		details, _ := s.client.Inspect(ctx, id)
		for _, c := range details.GetCommands() {
			if c.Key == before.Key {
				return sandbox.Seconds(c.ElapsedS - before.ElapsedS), true
			}
		}
		return 0, false
	}
}

// overruns reports whether the worker says, before proving ends, that the command has had so much time, and is still saying so at last.
func (ask stopwatch) overruns(ctx, proving context.Context, owed time.Duration, last time.Time) bool {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var heard atomic.Pointer[time.Time]
	asking.Go(func() {
		for ; ctx.Err() == nil; ctxtime.Sleep(ctx, askEvery) {
			asking.Go(func() { // no question waits for the last, which may be with a scheduler that has hung
				if elapsed, running := ask(ctx); running && elapsed >= owed {
					heard.Store(new(time.Now()))
				}
			})
		}
	})
	<-proving.Done()
	return heard.Load() != nil && (!ctxtime.Sleep(ctx, time.Until(last)) || last.Sub(*heard.Load()) <= maxSilence)
}
