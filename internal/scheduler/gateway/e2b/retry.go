package e2b

import (
	"context"
	"errors"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/memory/budget"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// E2B's SDKs retry nothing, so calls on a worker are retried here.
const (
	// retryFor outlasts the 15 s in which a silent worker's sandboxes read lost.
	retryFor   = 20 * time.Second
	retryPause = 250 * time.Millisecond
	// answerMargin is left before a caller's deadline, at which its SDK would take our failure for a timeout.
	answerMargin = time.Second
)

// patience paces the attempts of one call.
type patience struct{ firstFailure time.Time }

// again waits, and reports whether to make another attempt after err.
func (p *patience) again(ctx context.Context, err error) bool {
	if apiv1.ErrorOf(err).GetCode() != apiv1.Error_unavailable || errors.Is(err, budget.ErrShort) {
		return false
	}
	if p.firstFailure.IsZero() {
		p.firstFailure = time.Now()
	}
	if deadline, has := ctx.Deadline(); has && time.Until(deadline) < answerMargin {
		return false
	}
	return time.Since(p.firstFailure) < retryFor && ctxtime.Sleep(ctx, retryPause)
}

// retry makes a call that is safe to repeat.
func retry[Request, Response any](ctx context.Context, call func(context.Context, Request) (Response, error), req Request) (Response, error) {
	var p patience
	for {
		resp, err := call(ctx, req)
		if !p.again(ctx, err) {
			return resp, err
		}
	}
}

// change runs send with a new CallID. If its outcome stays unknown, the call is abandoned.
func (s server) change(ctx context.Context, id string, send func(*apiv1.CallID) error) error {
	call := s.sessions.Begin()
	defer s.sessions.End(call)
	err := send(call)
	if apiv1.ErrorOf(err).GetRetryable() {
		go s.abandon(id, call) // the answer must not wait for a worker that may be gone
	}
	return s.blame(ctx, id, err)
}

func (s server) abandon(id string, call *apiv1.CallID) {
	ctx, cancel := context.WithTimeout(context.Background(), retryFor)
	defer cancel()
	_, _ = retry(ctx, s.api.AbandonCall, &apiv1.AbandonCallRequest{Id: id, Call: call}) // by then its sandbox is lost
}

// follow passes on a keyed command's events, and attaches again where a call broke. Only the first event has Attached.
func (s server) follow(ctx context.Context, id, key string, first func(execStream) error, send func(*apiv1.ExecEvent) error) error {
	var p patience
	var resume *apiv1.AttachExecRequest
	var sendErr error
	exited := false
	events := execStream{ctx: ctx, send: func(event *apiv1.ExecEvent) error {
		if resume == nil {
			resume = &apiv1.AttachExecRequest{Id: id, Key: key, Offset: event.Attached.GetOffset()}
		} else {
			event.Attached = nil
		}
		resume.Offset += uint64(len(event.Stdout) + len(event.Stderr))
		p, exited = patience{}, event.Exit != nil
		sendErr = send(event)
		return sendErr
	}}
	for {
		var err error
		if resume == nil {
			err = first(events)
		} else {
			err = s.api.AttachExec(resume.CloneVT(), events)
		}
		if exited || sendErr != nil {
			return sendErr
		}
		if !p.again(ctx, err) {
			return err
		}
	}
}
