package placement

import (
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// A scheduler connects to a bounded pool of workers, and replaces them as they fill. A full mesh would be millions of
// connections.
const (
	minPool, maxPool = 64, 1536
	// However many cells there are, each has this many.
	minPoolPerCell = 8
	// While some pooled worker has room, another is dialled only if it has over this many times as much.
	dialGain = 2
)

// A Conn is a connection to a worker.
type Conn interface {
	// Drop closes it, without waiting.
	Drop()
}

// A Dial returns a connection to a worker of a cell, in one life of it. It must not wait.
type Dial func(cell uint32, life uint64, name, address string) Conn

// A link is a connection to a worker, and what the scheduler has learnt over it.
type link struct {
	distrust
	conn      Conn
	offers    int // unanswered
	offered   sandbox.Resources
	reserved  sandbox.Resources // the part of offered that the worker has acknowledged
	free      sandbox.Resources
	repliedAt time.Time
	dropped   bool
	silent    bool // it has left an offer unanswered, and has not responded since
}

// room is the best guess at what a worker would accept now: the later of its reply and its digest.
func (c *cell) room(w *worker) sandbox.Resources {
	switch l := w.link; {
	case l == nil:
		return c.published(w)
	case l.repliedAt.After(c.asOf):
		return l.free.Minus(l.offered)
	default:
		return c.published(w).Minus(l.offered)
	}
}

func (c *cell) anyWorker() *worker { return c.workers[c.view.random.IntN(len(c.workers))] }

// AnyConn returns the connection to some worker, most likely a trusted one, or nil if there is none.
func (v *View) AnyConn(now time.Time) Conn {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, number := range v.random.Perm(len(v.cells)) {
		if w := v.draw(v.cells[number].pool, func(w *worker) float64 { return w.trust(now) }); w != nil {
			return w.link.conn
		}
	}
	return nil
}

// fillPool dials ahead, so that the first creates do not wait for connections.
func (c *cell) fillPool() {
	want := min(max(minPool/len(c.view.cells), minPoolPerCell), len(c.workers))
	for len(c.pool) < want {
		c.connect(c.anyWorker())
	}
}

// resample keeps the unused part of the pool a fair sample as workers join. Otherwise schedulers that
// started before the fleet would all hold its first few workers, and send them the first creates.
func (c *cell) resample(newcomers []*worker) {
	for _, w := range slices.Clone(c.pool) {
		if i := c.view.random.IntN(len(c.workers)); i < len(newcomers) && w.link.repliedAt.IsZero() && w.link.offers == 0 {
			c.disconnect(w)
			c.connect(newcomers[i])
		}
	}
}

func (c *cell) connect(w *worker) {
	if w.link != nil {
		return
	}
	size, largest := 0, c
	for _, other := range c.view.cells {
		size += len(other.pool)
		if len(other.pool) > len(largest.pool) {
			largest = other
		}
	}
	if size >= maxPool && len(largest.pool) > minPoolPerCell {
		largest.disconnect(slices.MinFunc(largest.pool, func(a, b *worker) int { return int(largest.room(a).Slots - largest.room(b).Slots) }))
	}
	w.link = &link{conn: c.view.dial(c.number, c.life, w.name, w.address)}
	c.pool = append(c.pool, w)
}

func (c *cell) disconnect(w *worker) {
	if w.link == nil {
		return
	}
	c.pool = slices.DeleteFunc(c.pool, func(other *worker) bool { return other == w })
	w.link.dropped = true
	w.link.dropIfDone()
	w.link = nil
}

func (l *link) dropIfDone() {
	if l.dropped && l.offers == 0 {
		l.conn.Drop()
	}
}
