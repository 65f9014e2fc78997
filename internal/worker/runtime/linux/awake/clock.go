// Package awake has a clock that stands still while the worker's process is paused.
package awake

import (
	"context"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/pulse"
)

// Up to lateTick of a pause counts as time awake.
const awakeTick, lateTick = pulse.Beat, 300 * time.Millisecond

// longPause is long enough to make a program give up on its network.
const longPause = lateTick + 500*time.Millisecond

// keptPauses is how many long pauses are remembered one by one.
const keptPauses = 16

// An Clock stands still while the worker's process is paused. See helper/src/clock.c.
// It notices pauses only while it is held, by a sandbox that they could harm.
type Clock struct {
	pulse *pulse.Pulse

	mu        sync.Mutex
	holds     int
	heldSince time.Time
	lookedAt  time.Time
	awake     time.Duration
	pauses    int64                     // long ones
	lengths   [keptPauses]time.Duration // of the latest long pauses
	brief     time.Duration             // the least that the other pauses have lasted in all
}

// Begin is called first.
func (c *Clock) Begin() { c.pulse, c.lookedAt = pulse.New(awakeTick, 0, 0), time.Now() }

// Run notices pauses until ctx ends.
func (c *Clock) Run(ctx context.Context) {
	for c.pulse.Await(ctx) {
		c.Now()
	}
}

// Hold takes the time from which the clock was needed. The worker may have been paused since.
func (c *Clock) Hold(since time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.advanceLocked(); c.holds == 0 {
		c.heldSince = c.lookedAt
	}
	if since.Before(c.heldSince) {
		c.noteGapLocked(c.lookedAt.Sub(since)) // whole, since the calls of one pause are read in any order
		c.heldSince = since
	}
	c.holds++
	c.pulse.Add(1)
}

func (c *Clock) Release() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.advanceLocked()
	c.holds--
	c.pulse.Add(-1)
}

func (c *Clock) Now() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.advanceLocked()
	return c.awake
}

func (c *Clock) advanceLocked() {
	now := time.Now()
	gap := now.Sub(c.lookedAt)
	if c.holds > 0 {
		c.noteGapLocked(gap)
		gap = min(gap, lateTick)
	}
	c.awake, c.lookedAt = c.awake+gap, now
}

func (c *Clock) noteGapLocked(gap time.Duration) {
	if gap > longPause {
		c.lengths[c.pauses%keptPauses] = gap
		c.pauses++
	} else if gap > lateTick {
		c.brief += gap - awakeTick
	}
}

// LongPauses counts them, up to one that has only just ended.
func (c *Clock) LongPauses() int64 {
	c.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.pauses
}

func (c *Clock) BriefPauses() time.Duration {
	c.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.brief
}

// LongestPauseAfter looks at those since longPauses returned a count.
func (c *Clock) LongestPauseAfter(count int64) (longest time.Duration) {
	c.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	for n := max(count, c.pauses-keptPauses); n < c.pauses; n++ {
		longest = max(longest, c.lengths[n%keptPauses])
	}
	return longest
}

// Sleep reports whether the worker has been awake for so long before ctx ended.
func (c *Clock) Sleep(ctx context.Context, d time.Duration) bool {
	for until := c.Now() + d; c.Now() < until; {
		if !ctxtime.Sleep(ctx, until-c.Now()) {
			return false
		}
	}
	return true
}
