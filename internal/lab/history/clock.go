package history

import (
	"time"

	"github.com/swarmbox/swarmbox/internal/lab/payload"
)

// Time is nanoseconds since 1970 by a Clock. 0 means never.
type Time int64

// Add returns t plus d.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns the time from u to t.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }

// A Clock reads the wall clock once and counts on from there, so no fault can step it.
type Clock struct {
	start     time.Time
	base      Time
	monotonic time.Duration
}

// NewClock returns a clock that is ahead of this machine's wall clock by offset.
func NewClock(offset time.Duration) Clock {
	// Being descheduled between two readings would skew the clock, so keep the tightest of a few.
	var best Clock
	bestGap := time.Hour
	for range 8 {
		before := payload.Monotonic()
		now := time.Now()
		if gap := payload.Monotonic() - before; gap < bestGap {
			best, bestGap = Clock{start: now, base: Time(now.UnixNano()).Add(offset), monotonic: before}, gap
		}
	}
	return best
}

// Now returns the present time.
func (c Clock) Now() Time { return c.base.Add(time.Since(c.start)) }

// At converts a time that was derived from time.Now in this process.
func (c Clock) At(t time.Time) Time { return c.base.Add(t.Sub(c.start)) }

// FromMonotonic converts a reading of this machine's CLOCK_MONOTONIC.
func (c Clock) FromMonotonic(d time.Duration) Time { return c.base.Add(d - c.monotonic) }
