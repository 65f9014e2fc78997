// Package backoff paces every loop that tries something again. Pauses grow while the trouble lasts, so it makes no more work,
// and are drawn at random, so nodes that met it together do not come back together.
//
// A pause bounds one loop. The caller must also bound how many loops it has for one peer. See journal/trouble-ends-by-itself.md.
package backoff

import (
	"context"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/timing"
)

// A Backoff gives the pauses of one loop. Each is half as long again as the last, and is cut by up to a half at random.
// It is not safe for concurrent use.
type Backoff struct {
	First, Longest time.Duration
	// Urgent, if set, replaces Longest for as long as a harmless cut lasts. It is for loops that a lease depends on.
	Urgent time.Duration
	Env    env.Env

	last, total time.Duration
}

// Next returns the pause after a failure.
func (b *Backoff) Next() time.Duration {
	longest := b.Longest
	if b.Urgent > 0 && b.total < timing.HarmlessCut {
		longest = b.Urgent
	}
	b.last = min(max(b.First, b.last+b.last/2), longest)
	pause := b.last - time.Duration(b.Env.Uint64()%uint64(b.last/2+1))
	b.total += pause
	return pause
}

// Wait sleeps for the next pause, and reports whether ctx is still going.
func (b *Backoff) Wait(ctx context.Context) bool { return b.Env.Sleep(ctx, b.Next()) }

// Reset is for a success.
func (b *Backoff) Reset() { b.last, b.total = 0, 0 }

// Tries yields the number of each try, from 0, with a pause between them, until ctx ends. The first is made even if it has.
func (b Backoff) Tries(ctx context.Context) func(yield func(int) bool) {
	return func(yield func(int) bool) {
		for try := 0; yield(try) && b.Wait(ctx); try++ {
		}
	}
}
