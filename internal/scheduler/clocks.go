package scheduler

import (
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/scheduler/placement"
	"github.com/swarmbox/swarmbox/internal/timing"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// slowdown bounds how much slower than the scheduler's clock a cell's is believed to run. A cell's clock stops while its
// ledger is down, but a digest can also be behind only because its replica is.
const slowdown = 0.1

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
	life          uint64
	zero, heardAt time.Time // zero is when the cell's clock read 0
}

func (c *cellClocks) hear(now time.Time, cell uint32, digest *nodev1.Digest, first bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	zero, known := now.Add(-time.Duration(digest.SteadyMs)*time.Millisecond), c.cells[cell]
	if known == nil || digest.Panel != nil && digest.Panel.Life != known.life {
		c.cells[cell] = &cellClock{life: digest.Panel.GetLife(), zero: zero, heardAt: now}
		return
	}
	// A long pause breaks the stream. Within one stream, a jump only shows that the replica has caught up.
	if first && known.zero.Sub(zero) > timing.CreateWithin {
		c.wokeAt = now
	}
	passed := min(now.Sub(known.heardAt), placement.SilentAfter) // after a gap, the digest may have waited in a socket
	if latest := known.zero.Add(time.Duration(slowdown * float64(passed))); zero.After(latest) {
		zero = latest
	}
	known.zero, known.heardAt = zero, now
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
