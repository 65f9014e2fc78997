package linux

import (
	"context"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
)

// Up to lateTick of a pause counts as time awake.
const awakeTick, lateTick = 250 * time.Millisecond, 300 * time.Millisecond

// An awakeClock stands still while the worker's process is paused. See helper/src/clock.c.
type awakeClock struct {
	mu       sync.Mutex
	lookedAt time.Time
	awake    time.Duration
}

func (c *awakeClock) run(ctx context.Context) {
	for ctxtime.Sleep(ctx, awakeTick) {
		c.now()
	}
}

func (c *awakeClock) now() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	c.awake += min(now.Sub(c.lookedAt), lateTick)
	c.lookedAt = now
	return c.awake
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
