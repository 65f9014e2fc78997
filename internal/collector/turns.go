package collector

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/swarmbox/swarmbox/internal/collector/shipment"
)

const (
	// backlogBytes is how much of the workers' backlogs may be on its way to the ledger at once.
	backlogBytes = maxWrites * shipment.SegmentBytes
	// A worker asks again after turnWait, so that it can tell a long queue from a hung collector.
	turnWait = time.Second
	// A turn lapses if its results do not come.
	turnLasts = 2 * time.Second
	// A commit that takes this much more than twice the usual says that the ledger is short of time.
	slowCommit = 40 * time.Millisecond
	// Each byte then counts for more, but two segments can always be under way.
	maxWeight, weightUp, weightDown = maxWrites / 2, 1.5, 0.95
	// usualDrift is how far the usual time of a commit moves towards each slower one.
	usualDrift = 1.0 / 1024
)

// turns paces the workers that are catching up. They wait here with their results unread on their
// disks, so a host does only the work that the store can use. The pace drops while the ledger is slow
// to commit, since its leases need the same machine and the same log.
type turns struct {
	room *semaphore.Weighted

	mu     sync.Mutex
	given  map[string]*turn // by worker, until its results come
	weight float64
	usual  time.Duration
}

type turn struct {
	end   func()
	lapse *time.Timer
}

func newTurns() *turns {
	return &turns{room: semaphore.NewWeighted(backlogBytes), given: map[string]*turn{}, weight: 1}
}

// await reports whether the worker may now send so many bytes.
func (t *turns) await(ctx context.Context, worker string, bytes int64) bool {
	t.begin(worker)() // it has given up on any earlier turn
	t.mu.Lock()
	cost := min(int64(float64(bytes)*t.weight), backlogBytes/2)
	t.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, turnWait)
	defer cancel()
	if t.room.Acquire(ctx, cost) != nil {
		return false
	}
	given := &turn{end: sync.OnceFunc(func() { t.room.Release(cost) })}
	t.mu.Lock()
	defer t.mu.Unlock()
	given.lapse = time.AfterFunc(turnLasts, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if given.end(); t.given[worker] == given {
			delete(t.given, worker)
		}
	})
	t.given[worker] = given
	return true
}

// begin notes that a worker's results have come, and returns what ends its turn, if it has one.
func (t *turns) begin(worker string) (end func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	given := t.given[worker]
	if given == nil {
		return func() {}
	}
	delete(t.given, worker)
	given.lapse.Stop()
	return given.end
}

// committed notes how long the ledger took.
func (t *turns) committed(took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.usual == 0 {
		t.usual = took
	}
	if took > 2*t.usual+slowCommit {
		t.weight = min(t.weight*weightUp, maxWeight)
	} else {
		t.weight = max(t.weight*weightDown, 1)
	}
	t.usual = min(took, t.usual+time.Duration(float64(took-t.usual)*usualDrift))
}
