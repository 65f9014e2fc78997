package ledgerclient

import (
	"context"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// noPatience asks every replica, but lets one that fails at once do so before the next is asked.
const noPatience = 20 * time.Millisecond

// A Listener is for a worker whose publishes go unanswered. It asks each replica for its clock, which
// needs no commit, and so learns seconds sooner whether the ledger is gone or only slow.
type Listener struct {
	mu            sync.Mutex
	clockMs       int64
	leaderHeardAt time.Time
}

// Ask returns at once. A leader that answers becomes the preferred replica.
func (l *Listener) Ask(ctx context.Context, c *Cell) {
	for i := range c.addresses {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, timing.EchoAge)
			defer cancel()
			resp, err := c.Replica(i).Clock(ctx, &apiv1.Empty{})
			if err != nil {
				return
			}
			l.mu.Lock()
			defer l.mu.Unlock()
			if l.clockMs = max(l.clockMs, resp.ClockMs); resp.Leads {
				l.leaderHeardAt = time.Now()
				c.preferred.Store(int32(i))
			}
		}()
	}
}

// ClockMs is the latest reading, which proves that the worker could hear the ledger then.
func (l *Listener) ClockMs() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.clockMs
}

// Patience is how long the next publish should wait for one replica. If the leader is answering, it is
// the log that is slow, and copies through the others would only add to it.
func (l *Listener) Patience() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.leaderHeardAt) < 2*timing.PublishEvery {
		return timing.Lease
	}
	return noPatience
}
