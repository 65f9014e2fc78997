// Package ctxtime waits for time to pass, but no longer than a context lasts.
package ctxtime

import (
	"context"
	"time"
)

// Sleep reports whether ctx is still going after d.
func Sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(d):
		}
	}
	return ctx.Err() == nil
}

var began = time.Now()

// Beat is Sleep until this process's age is next a multiple of every. Periodic work that uses it shares its wake-ups, which
// are most of what an idle process costs.
func Beat(ctx context.Context, every time.Duration) bool { return Sleep(ctx, UntilBeat(every)) }

// UntilBeat is how long Beat would sleep.
func UntilBeat(every time.Duration) time.Duration {
	late := (time.Since(began)%every + every) % every // a test's clock can be earlier
	return every - late
}

// NearestBeat rounds a time to one at which Beat wakes.
func NearestBeat(t time.Time, every time.Duration) time.Time {
	return began.Add(t.Sub(began).Round(every))
}

// Ticks yields at an interval until ctx ends.
func Ticks(ctx context.Context, every time.Duration) func(yield func() bool) {
	return func(yield func() bool) {
		ticker := time.NewTicker(every)
		defer ticker.Stop()
		for {
			select {
			case <-ctx.Done():
				return
			case <-ticker.C:
				if !yield() {
					return
				}
			}
		}
	}
}
