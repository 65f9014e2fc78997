package client

import (
	"context"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc"
)

const (
	firstPause     = 20 * time.Millisecond
	longestPause   = time.Second
	longestAttempt = time.Minute
)

// patience paces the retries of one call.
type patience struct {
	ceiling                    time.Duration
	firstUnknown, firstRefusal time.Time
}

// allows reports whether there is still time to retry after e.
func (p *patience) allows(config *Config, e *Error) bool {
	first, limit := &p.firstUnknown, config.RetryFor
	if e.Kind == ErrRefused {
		first, limit = &p.firstRefusal, config.RetryRefusedFor
	}
	if first.IsZero() {
		*first = time.Now()
	}
	return e.Retryable() && time.Since(*first) < limit
}

// pause waits a random time, so that clients refused together do not come back together. It
// returns false if ctx ends.
func (p *patience) pause(ctx context.Context) bool {
	p.ceiling = min(max(firstPause, 2*p.ceiling), longestPause)
	select {
	case <-ctx.Done():
	case <-time.After(p.ceiling/2 + rand.N(p.ceiling/2)):
	}
	return ctx.Err() == nil
}

// A method is one call of the API, such as (*scheduler).Get.
type method[Request, Response any] func(*scheduler, context.Context, Request, ...grpc.CallOption) (Response, error)

// attempt makes a call once. It allows extra time on top of the attempt timeout.
func attempt[Request, Response any](ctx context.Context, c *Client, m method[Request, Response], req Request, extra time.Duration) (Response, *Error) {
	s := c.next()
	bounded, cancel := context.WithTimeout(ctx, c.config.AttemptTimeout+extra)
	defer cancel()
	resp, err := m(s, bounded, req)
	if err == nil {
		return resp, nil
	}
	e := errorOf(err)
	if e.Kind == ErrUnavailable && ctx.Err() == nil {
		s.failedAt.Store(new(time.Now()))
	}
	return resp, e
}

// call makes a call that is safe to repeat, until it gets an answer or runs out of patience.
func call[Request, Response any](ctx context.Context, c *Client, m method[Request, Response], req Request, extra time.Duration) (Response, error) {
	var p patience
	for {
		resp, e := attempt(ctx, c, m, req, extra)
		if e == nil {
			return resp, nil
		}
		if !p.allows(&c.config, e) || !p.pause(ctx) {
			e.cause = ctx.Err()
			return resp, e
		}
		// An answer may be slow only because it is large, so each attempt gets longer than the last.
		extra = min(extra+c.config.AttemptTimeout, max(extra, longestAttempt))
	}
}

// timeToSend is the extra time that a large message gets, at a slow network's speed.
func timeToSend(bytes int) time.Duration {
	const slowBytesPerSecond = 2 << 20
	return time.Duration(bytes) * time.Second / slowBytesPerSecond
}
