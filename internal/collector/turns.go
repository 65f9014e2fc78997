package collector

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/swarmbox/swarmbox/internal/results/shipment"
)

const (
	// backlogBytes is how much of the workers' backlogs may be on its way to the ledger at once.
	backlogBytes = maxWrites * shipment.SegmentBytes
	// maxTurnBytes is more than a worker asks for.
	maxTurnBytes = shipment.SegmentBytes * 5 / 4
	// A worker asks again after turnWait, so that it can tell a long queue from a hung collector.
	turnWait = time.Second
	// A turn lapses if its results do not come.
	turnLasts = 2 * time.Second
	// maxUnusedBytes bounds the turns that one certificate is in line for, or holds without having sent their results.
	// A machine's certificate has names without end, so a limit for each name is none. It is in bytes, since a machine's
	// hundreds of workers would need minutes to take small turns two at a time over a slow link.
	maxUnusedBytes = 2 * maxTurnBytes
)

// turns is a queue of the workers that have a backlog to send. They wait here before they read it from their disks, so a
// host does only the work that the store can take.
type turns struct {
	room    *semaphore.Weighted
	waiting sync.Map // by worker, which has one place in line
	unused  sync.Map // a *semaphore.Weighted for each name that wire.PeerOf has given

	mu    sync.Mutex
	given map[string]*turn // by worker, until its results come
}

type turn struct {
	used, end func()
	lapse     *time.Timer
}

func newTurns() *turns {
	return &turns{room: semaphore.NewWeighted(backlogBytes), given: map[string]*turn{}}
}

// await reports whether the worker may now send so many bytes.
func (t *turns) await(ctx context.Context, peer, worker string, bytes int64) bool {
	if _, waits := t.waiting.LoadOrStore(worker, true); waits {
		return false
	}
	defer t.waiting.Delete(worker)
	t.begin(worker)() // it has given up on any earlier turn
	ctx, cancel := context.WithTimeout(ctx, turnWait)
	defer cancel()
	cost := min(bytes, maxTurnBytes)
	used, ok := t.awaitPlace(ctx, peer, cost)
	if !ok {
		return false
	}
	if t.room.Acquire(ctx, cost) != nil {
		used()
		return false
	}
	given := &turn{used: used, end: sync.OnceFunc(func() { t.room.Release(cost) })}
	t.mu.Lock()
	defer t.mu.Unlock()
	given.lapse = time.AfterFunc(turnLasts, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		given.used()
		given.end()
		if t.given[worker] == given {
			delete(t.given, worker)
		}
	})
	t.given[worker] = given
	return true
}

// awaitPlace takes some of a certificate's part of the line. A caller that is trusted needs none.
func (t *turns) awaitPlace(ctx context.Context, peer string, cost int64) (leave func(), ok bool) {
	if peer == "" {
		return func() {}, true
	}
	found, _ := t.unused.LoadOrStore(peer, semaphore.NewWeighted(maxUnusedBytes))
	places := found.(*semaphore.Weighted)
	if places.Acquire(ctx, cost) != nil {
		return nil, false
	}
	return sync.OnceFunc(func() { places.Release(cost) }), true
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
	given.used()
	return given.end
}
