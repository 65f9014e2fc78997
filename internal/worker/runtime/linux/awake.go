package linux

import (
	"context"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
)

// Up to lateTick of a pause counts as time awake.
const awakeTick, lateTick = 250 * time.Millisecond, 300 * time.Millisecond

// longPause is long enough to make a program give up on its network.
const longPause = lateTick + 500*time.Millisecond

// keptPauses is how many long pauses are remembered one by one.
const keptPauses = 16

// An awakeClock stands still while the worker's process is paused. See helper/src/clock.c.
type awakeClock struct {
	mu       sync.Mutex
	lookedAt time.Time
	awake    time.Duration
	pauses   int64                     // long ones
	lengths  [keptPauses]time.Duration // of the latest long pauses
	brief    time.Duration             // the least that the other pauses have lasted in all
}

func (c *awakeClock) run(ctx context.Context, occupied *occupancy) {
	for occupied.sleep(ctx, awakeTick) {
		c.now()
	}
}

func (c *awakeClock) now() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if gap := now.Sub(c.lookedAt); gap > longPause {
		c.lengths[c.pauses%keptPauses] = gap
		c.pauses++
	} else if gap > lateTick {
		c.brief += gap - awakeTick
	}
	c.awake += min(now.Sub(c.lookedAt), lateTick)
	c.lookedAt = now
	return c.awake
}

// longPauses counts them, up to one that has only just ended.
func (c *awakeClock) longPauses() int64 {
	c.now()
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.pauses
}

func (c *awakeClock) briefPauses() time.Duration {
	c.now()
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.brief
}

// longestPauseAfter looks at those since longPauses returned a count.
func (c *awakeClock) longestPauseAfter(count int64) (longest time.Duration) {
	c.now()
	c.mu.Lock()
	defer c.mu.Unlock()
	for n := max(count, c.pauses-keptPauses); n < c.pauses; n++ {
		longest = max(longest, c.lengths[n%keptPauses])
	}
	return longest
}

// sleep reports whether the worker has been awake for so long before ctx ended.
func (c *awakeClock) sleep(ctx context.Context, d time.Duration) bool {
	for until := c.now() + d; c.now() < until; {
		if !ctxtime.Sleep(ctx, until-c.now()) {
			return false
		}
	}
	return true
}
