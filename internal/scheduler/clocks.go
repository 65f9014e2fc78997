package scheduler

import (
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/timing"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A cell's clock stops while its ledger is down, but a digest can also be behind only because its replica is. So the
// scheduler sets its reading back only after digests have kept pace with it for paceOver, to within paceSlack, and then by at
// most maxSetBack.
const paceOver, paceSlack, maxSetBack = 30 * time.Second, 2 * time.Second, 3 * time.Second

// cellClocks follows the clocks by which the cells expire keys. A scheduler whose machine was suspended cannot tell from
// its own clock that its creates are old. So each offer says what time the scheduler thinks it is in the worker's cell, and
// the worker refuses one from the past.
type cellClocks struct {
	mu    sync.Mutex
	cells map[uint32]*cellClock
	// wokeAt is when a digest last showed that the scheduler's own clock had stopped.
	wokeAt time.Time
}

type cellClock struct {
	life uint64
	zero time.Time // when the cell's clock read 0
	// pacedZero is what the digest that was heard at pacedAt gave for zero.
	pacedAt, pacedZero time.Time
}

func (c *cellClocks) hear(now time.Time, cell uint32, digest *nodev1.Digest, first bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	zero, known := now.Add(-time.Duration(digest.SteadyMs)*time.Millisecond), c.cells[cell]
	if known == nil || digest.Panel != nil && digest.Panel.Life != known.life {
		c.cells[cell] = &cellClock{life: digest.Panel.GetLife(), zero: zero, pacedAt: now, pacedZero: zero}
		return
	}
	// A long pause breaks the stream. Within one stream, a jump only shows that the replica has caught up.
	if first && known.zero.Sub(zero) > timing.CreateWithin {
		c.wokeAt = now
	}
	if now.Sub(known.pacedAt) >= paceOver {
		if zero.Sub(known.pacedZero) <= paceSlack {
			known.zero = known.zero.Add(maxSetBack)
		}
		known.pacedAt, known.pacedZero = now, zero
	}
	if zero.Before(known.zero) {
		known.zero = zero
	}
}

// read returns a cell's time, or 0 if that is unknown.
func (c *cellClocks) read(now time.Time, cell uint32) (ms int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if known := c.cells[cell]; known != nil {
		return now.Sub(known.zero).Milliseconds()
	}
	return 0
}

// justWoke reports whether the scheduler may still hold creates from before its clock stopped.
func (c *cellClocks) justWoke(now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return now.Sub(c.wokeAt) < timing.CreateWithin
}
