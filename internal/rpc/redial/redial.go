// Package redial connects over a link that may be cut, slow or crowded, which look the same at first.
//
// TCP repeats an unanswered SYN after a second or more, so a plain dial finds a mended link late. A short timeout finds it
// soon, but never connects over a slow one, and many callers' attempts can keep a crowded one full. So Dial has one patient
// attempt at a time. Only for as long as a harmless cut lasts, it adds several hasty ones a second, of one SYN each.
package redial

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/backoff"
	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/timing"
)

const (
	// hasteLasts is counted from the start of the silence.
	hasteLasts = timing.HarmlessCut + timing.Spare
	// hastyFor ends an attempt before TCP repeats its SYN.
	hastyFor = 950 * time.Millisecond
	// A patient attempt lasts for patientFor, and up to patientSpread more. By then TCP's repeats are far apart.
	patientFor, patientSpread = 2 * timing.SlowRoundTrip, 2 * time.Second
)

// Dial returns the first TCP connection that is made, or the first failure other than silence.
// The peer has been out of reach since some time, which a caller that dials again must not move.
func Dial(ctx context.Context, address string, since time.Time) (net.Conn, error) {
	return race(ctx, since, func(ctx context.Context) (net.Conn, error) { return new(net.Dialer).DialContext(ctx, "tcp", address) })
}

// A Dialer is Dial for a caller that does not keep that time itself, as gRPC does not. It is for one peer.
type Dialer struct{ since atomic.Pointer[time.Time] }

// Dial counts from the first call after the last that succeeded.
func (d *Dialer) Dial(ctx context.Context, address string) (net.Conn, error) {
	now := time.Now()
	since := d.since.Load()
	if since == nil {
		since = &now
		d.since.Store(since)
	}
	conn, err := Dial(ctx, address, *since)
	if err == nil {
		d.since.Store(nil)
	}
	return conn, err
}

func race(ctx context.Context, since time.Time, dial func(context.Context) (net.Conn, error)) (net.Conn, error) {
	type outcome struct {
		conn net.Conn
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome)
	attempt := func(timeout time.Duration) {
		attemptCtx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		conn, err := dial(attemptCtx)
		if failure, ok := errors.AsType[net.Error](err); ok && failure.Timeout() {
			<-attemptCtx.Done()
			return
		}
		select {
		case outcomes <- outcome{conn, err}:
		case <-ctx.Done():
			if err == nil {
				_ = conn.Close()
			}
		}
	}
	go func() {
		for more := (backoff.Backoff{First: patientSpread, Longest: patientSpread}); ctx.Err() == nil; {
			attempt(patientFor + more.Next())
		}
	}()
	go func() {
		for time.Since(since) <= hasteLasts && ctxtime.Sleep(ctx, timing.RedialEvery) {
			go attempt(hastyFor)
		}
	}()
	select {
	case first := <-outcomes:
		return first.conn, first.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
