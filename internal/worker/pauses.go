package worker

import (
	"context"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/timing"
)

// catchUp is how long a worker that has woken may take to hear of the exits that it missed.
const catchUp = time.Second

// pauses notices when the worker was stopped. Its sandboxes ran on meanwhile, so its first publishes
// afterwards are new, and yet may be far behind.
type pauses struct {
	mu               sync.Mutex
	lookedAt, wokeAt time.Time
}

func (p *pauses) watch(ctx context.Context) {
	for ticks := time.Tick(time.Second); ; {
		p.justWoke(time.Now())
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

func (p *pauses) justWoke(now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.lookedAt.IsZero() && now.Sub(p.lookedAt) > timing.NoticedPause {
		p.wokeAt = now
	}
	p.lookedAt = now
	return now.Sub(p.wokeAt) < catchUp
}
