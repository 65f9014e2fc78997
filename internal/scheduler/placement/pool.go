package placement

import (
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// A scheduler talks to a bounded pool of workers, which moves on as they fill. A full mesh would be
// millions of connections.
const (
	maxPool        = 1024
	minPool        = 64
	minPoolPerCell = 8
	maxPoolPerCell = 32 // the least that the bound can be, however many cells there are
	// dialsPerS bounds how fast the pool moves while it still has room in it. It moves only to a
	// worker with over dialGain times the room.
	dialsPerS = 64
	dialGain  = 2
	// When the pool has no room, a worker whose room is sure is always dialled. The rest are gambles,
	// which on an overloaded fleet are mostly lost. These bound the lost ones.
	gamblesPerS     = 64
	maxSavedGambles = 256
)

// A Conn is a connection to a worker.
type Conn interface {
	grpc.ClientConnInterface
	Connect()
	Close() error
}

// A link is a connection to a worker, and what the scheduler has learnt over it.
type link struct {
	conn      Conn
	offers    int // unanswered
	offered   sandbox.Resources
	free      sandbox.Resources
	freeSoon  sandbox.Resources // if its undecided candidates all lose
	repliedAt time.Time
	shunned   time.Time // until when, for being slow or unreachable
	dropped   bool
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

// fillPool dials ahead, so that the first creates do not wait for connections.
func (c *cell) fillPool() {
	want := min(max(minPool/len(c.view.cells), minPoolPerCell), len(c.workers))
	for len(c.pool) < want {
		c.connect(c.workers[rand.N(len(c.workers))])
	}
}

// resample keeps the unused part of the pool a fair sample as workers join. Otherwise schedulers that
// started before the fleet would all hold its first few workers, and send them the first creates.
func (c *cell) resample(newcomers []*worker) {
	for _, w := range slices.Clone(c.pool) {
		if i := rand.N(len(c.workers)); i < len(newcomers) && w.link.repliedAt.IsZero() && w.link.offers == 0 {
			c.disconnect(w)
			c.connect(newcomers[i])
		}
	}
}

func (c *cell) connect(w *worker) {
	if w.link != nil {
		return
	}
	if len(c.pool) >= max(maxPool/len(c.view.cells), maxPoolPerCell) {
		c.disconnect(slices.MinFunc(c.pool, func(a, b *worker) int { return int(c.room(a).Slots - c.room(b).Slots) }))
	}
	w.link = &link{conn: c.view.dial(w.address)}
	w.link.conn.Connect()
	c.pool = append(c.pool, w)
}

func (c *cell) disconnect(w *worker) {
	if w.link == nil {
		return
	}
	c.pool = slices.DeleteFunc(c.pool, func(other *worker) bool { return other == w })
	w.link.dropped = true
	w.link.closeIfDone()
	w.link = nil
}

func (l *link) closeIfDone() {
	if l.dropped && l.offers == 0 {
		go l.conn.Close()
	}
}
