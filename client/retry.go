package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/async/backoff"
	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/async/env"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

var retryPauses = backoff.Backoff{First: 30 * time.Millisecond, Longest: time.Second}

// patience paces the retries of one request.
type patience struct {
	pauses                     backoff.Backoff
	hasPaused                  bool
	firstUnknown, firstRefusal time.Time
}

// pause waits until it is time to retry after e. If it returns false, e is the call's error.
func (c *Client) pause(ctx context.Context, p *patience, e *Error) bool {
	first := &p.firstUnknown
	if e.Kind == ErrRefused {
		first = &p.firstRefusal
	}
	if first.IsZero() || e.Image != nil { // a wait for an image ends by itself
		*first = time.Now()
	}
	if !p.hasPaused {
		p.pauses = retryPauses
	}
	pause := p.pauses.Next()
	if e.RetryAfter > 0 { // jitter keeps clients that were refused together from coming back together
		pause = e.RetryAfter + rand.N(e.RetryAfter)
	} else if !p.hasPaused && e.Kind != ErrRefused { // another scheduler may well do better at once
		pause = 0
	}
	p.hasPaused = true
	patient := time.Since(*first)+e.RetryAfter < c.retryFor(e) || e.Image != nil && c.retryFor(e) >= 0
	ok := patient && c.open.Err() == nil && ctxtime.Sleep(ctx, pause)
	e.cause = ctx.Err()
	return ok
}

// retryFor is how long to go on after errors like e. Negative means not at all.
func (c *Client) retryFor(e *Error) time.Duration {
	switch e.Kind {
	case ErrRefused:
		return c.config.RetryRefusedFor
	case ErrUnavailable:
		return c.config.RetryFor
	}
	return -1
}

// A manner says how a call is to be made.
type manner struct {
	// wait is how long it may rightly take.
	wait time.Duration
	// inTurn is for a call that is too costly to make twice at once. Its attempts never overlap.
	inTurn bool
	// creates is for a call that a full fleet refuses.
	creates bool
	// kind is that of its first create.
	kind createKind
	// sandbox is the ID of the one that it goes to, if any.
	sandbox string
	// standIns are for when none of preferred will do.
	preferred, standIns []*scheduler
}

// An attempt is one try of a call on one scheduler. It may have done a part of the work, and failed.
type attempt func(ctx context.Context, s *scheduler, timeout time.Duration) (didPart bool, err error)

// persist makes attempts until one succeeds or patience runs out. An attempt on a scheduler that falls
// silent goes on beside the next, and persist returns when all have ended.
//
// A retry adds to the cluster's work, so it takes a token from the throttle, which is refunded if the retry makes
// progress. No token is needed to leave a silent scheduler, to renew a long poll, or to wait for an image.
// A refused create waits in line for a spare token: see refused.go.
func (c *Client) persist(ctx context.Context, how manner, try attempt) *Error {
	var attempts sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer attempts.Wait()
	var p patience
	var last *scheduler
	awaitStalled := func() {}
	for timeout, paid, wasRefused := c.config.AttemptTimeout, false, false; ; {
		began := time.Now()
		s, answering := c.pick(how, last)
		silent, ended := answering.Done(), make(chan error, 1)
		allowed, refund, findsRoom := timeout, paid, wasRefused // the attempt can outlast this turn, which changes them
		if how.inTurn {
			silent = nil
		}
		attempts.Go(func() {
			didPart, err := try(ctx, s, allowed)
			if didPart || err == nil {
				c.succeeded(refund, findsRoom)
			}
			ended <- err
		})
		stalled, err := c.await(s, ended, silent, last == nil && how.standIns != nil && !slices.Contains(how.standIns, s))
		if err == nil {
			return nil
		}

		if stalled { // the other preferred ones are its neighbours, and may share its machine
			how.preferred, how.standIns = how.standIns, how.preferred
			awaitStalled = func() {
				select {
				case <-ended:
				case <-silent:
				}
			}
		}
		timeout = c.longer(timeout, time.Since(began))
		e := errorOf(err)
		last, paid = s, !stalled && how.wait == 0 && answering.Err() == nil && !connectionFailed(err) && e.Image == nil
		c.showImage(e.Image)
		wasRefused = paid && how.creates && e.Kind == ErrRefused
		for ready := false; !ready; ready = !paid || wasRefused || c.takeToken(false) {
			if !c.pause(ctx, &p, e) || wasRefused && !c.awaitSpareToken(ctx, how.kind, p.firstRefusal, e) {
				if e.Kind == ErrRefused { // which covers only the stand-in's attempt
					awaitStalled()
				}
				cancel()
				return e
			}
		}
	}
}

// await returns an attempt's error, or errNoAnswer once the next is to begin beside it. It has paid for that if s has only stalled.
func (c *Client) await(s *scheduler, ended <-chan error, silent <-chan struct{}, hasStandIn bool) (stalled bool, _ error) {
	var stall <-chan struct{}
	if hasStandIn && c.config.RetryFor >= 0 {
		var stop func() bool
		stall, stop = s.watchForStall()
		defer stop()
	}
	for {
		select {
		case err := <-ended:
			return false, err
		case <-silent:
			return false, errNoAnswer
		case <-stall:
			if stall = nil; c.takeToken(true) {
				return true, errNoAnswer
			}
		}
	}
}

func (p *pool) succeeded(refund, foundRoom bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.throttle.Earn(time.Now(), 1)
	if refund {
		p.throttle.Refund()
	}
	if foundRoom {
		p.throttle.Earn(time.Now(), successesForRoom)
	}
	env.Wake(p.refused.earned)
}

func (p *pool) takeToken(onlySpare bool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if onlySpare {
		return p.throttle.AllowSpare(time.Now())
	}
	return p.throttle.Allow(time.Now())
}

// A method is one call of the API, such as (*scheduler).Get.
type method[Request, Response any] func(*scheduler, context.Context, Request, ...grpc.CallOption) (Response, error)

// bulk makes a method of a call that may carry megabytes.
func bulk[Request, Response any](m func(apiv1.SwarmboxClient, context.Context, Request, ...grpc.CallOption) (Response, error)) method[Request, Response] {
	return func(s *scheduler, ctx context.Context, req Request, _ ...grpc.CallOption) (Response, error) {
		return m(s.bulk, ctx, req)
	}
}

// call makes a call that is safe to repeat, and returns the first answer.
func call[Request, Response any](ctx context.Context, c *Client, m method[Request, Response], req Request, how manner) (first Response, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var once sync.Once
	answered := false
	if about, ok := any(req).(interface{ GetId() string }); ok {
		how.sandbox = about.GetId()
	}
	e := c.persist(ctx, how, func(ctx context.Context, s *scheduler, timeout time.Duration) (_ bool, err error) {
		var resp Response
		attempt := Attempt{URL: s.url, Sent: time.Now()}
		err = s.watch(ctx, how.wait, timeout, func(ctx context.Context) (err error) {
			if how.sandbox != "" {
				defer time.AfterFunc(how.wait+reachWithin, func() { s.watchReach(ctx, how.sandbox) }).Stop()
			}
			resp, err = m(s, ctx, req)
			return err
		})
		attempt.report(ctx, resp, err)
		if err == nil {
			once.Do(func() { first, answered = resp, true })
			cancel()
		}
		return false, err
	})
	if !answered {
		return first, e
	}
	return first, nil
}

// longer gives each attempt more time than the last, since an answer may be slow only because it is large.
// Past a minute, that is only for one that has used all of its time.
func (c *Client) longer(timeout, took time.Duration) time.Duration {
	if timeout >= time.Minute && took >= timeout {
		return 2 * timeout
	}
	return min(timeout+c.config.AttemptTimeout, max(timeout, time.Minute))
}

// timeToSend is the extra time that a large message gets, at a slow network's speed.
func timeToSend(bytes int) time.Duration {
	const slowBytesPerSecond = 2 << 20
	return time.Duration(bytes) * time.Second / slowBytesPerSecond
}
