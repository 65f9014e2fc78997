// Package placement is a scheduler's cached view of the fleet, and its choice of workers.
//
// The view is always somewhat stale, and shared with no other scheduler. So choices are random,
// leaning towards room, and a worker that turns out to be full simply refuses. choose.go picks a
// worker, doubt.go says how much to offer it, and keep.go leaves room for large sandboxes.
package placement

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// SilentAfter is how long a cell goes without a digest before its view counts as frozen.
const SilentAfter = 2500 * time.Millisecond

// digestLag is about how long a worker's publish takes to reach a scheduler.
const digestLag = 200 * time.Millisecond

// A View is safe for concurrent use.
type View struct {
	policy  Policy
	dial    func(address string) Conn
	cells   []*cell
	heard   atomic.Int32 // cells that have a digest
	doubt   doubt
	hosts   hosts
	gambles *rate.Limiter

	mu    sync.RWMutex
	kinds []*nodev1.WorkerInfo // one of each capacity and set of roots ever seen
}

type cell struct {
	view   *View
	probes *rate.Limiter
	dials  *rate.Limiter

	mu      sync.Mutex
	digest  *nodev1.Digest
	heardAt time.Time
	asOf    time.Time // when the oldest news in the digest may have been true
	workers []*worker // in the order of the digest's columns
	most    sandbox.Resources
	keptFor *nodev1.Digest // the digest by which room was last kept
	pool    []*worker      // those that it is connected to
}

type worker struct {
	info  *nodev1.WorkerInfo
	host  *host
	index int
	link  *link             // nil unless it is in the pool
	kept  sandbox.Resources // room that is left for a sandbox of this shape, or larger
}

// NewView returns a view that knows no workers.
func NewView(cells int, dial func(address string) Conn, policy Policy) *View {
	v := &View{dial: dial, policy: policy, gambles: rate.NewLimiter(gamblesPerS, maxSavedGambles)}
	for range cells {
		v.cells = append(v.cells, &cell{
			view:   v,
			probes: rate.NewLimiter(probesPerS, probesPerS),
			dials:  rate.NewLimiter(rate.Limit(dialsPerS)/rate.Limit(cells), minPoolPerCell),
		})
	}
	return v
}

// Update takes a cell's next digest. The first of a stream replaces the list of workers.
func (v *View) Update(number uint32, digest *nodev1.Digest, first bool) {
	v.learnKinds(digest.Joined)
	c := v.cells[number]
	c.mu.Lock()
	defer c.mu.Unlock()
	if first || len(digest.Joined)+len(digest.Left) > 0 {
		c.updateWorkers(digest, first)
	}
	digest.Joined, digest.Left = nil, nil
	if c.digest == nil {
		v.heard.Add(1)
	}
	c.digest, c.heardAt = digest, time.Now()
	c.asOf = c.heardAt.Add(-digestLag - time.Duration(digest.LingerMs)*time.Millisecond)
	c.most = sandbox.Resources{Slots: most(digest.Slots), CPUMillis: most(digest.CpuMillis), MemoryMiB: most(digest.MemoryMib)}
	c.fillPool()
}

func (c *cell) updateWorkers(digest *nodev1.Digest, first bool) {
	gone := map[uint32]*worker{}
	c.workers = slices.DeleteFunc(c.workers, func(w *worker) bool {
		_, left := slices.BinarySearch(digest.Left, w.info.Incarnation)
		if left || first {
			if twin := gone[w.info.Incarnation]; twin != nil { // only a faulty ledger lists one twice
				c.disconnect(twin)
			}
			gone[w.info.Incarnation] = w
		}
		return left || first
	})
	for _, info := range digest.Joined {
		w := gone[info.Incarnation]
		if w == nil {
			w = &worker{info: info, host: c.view.hosts.named(info.Host)}
		}
		delete(gone, info.Incarnation)
		c.workers = append(c.workers, w)
	}
	for _, w := range gone {
		c.disconnect(w)
	}
	for i, w := range c.workers {
		w.index = i
	}
}

func most(column *nodev1.Digest_Column) int64 {
	if len(column.GetAmounts()) == 0 {
		return 0
	}
	return int64(slices.Max(column.Amounts)) * column.Unit
}

// published returns a worker's room according to the digest.
func (c *cell) published(w *worker) sandbox.Resources {
	at := func(column *nodev1.Digest_Column) int64 {
		if w.index >= len(column.GetAmounts()) {
			return 0
		}
		return int64(column.Amounts[w.index]) * column.Unit
	}
	return sandbox.Resources{Slots: at(c.digest.Slots), CPUMillis: at(c.digest.CpuMillis), MemoryMiB: at(c.digest.MemoryMib)}
}

func (v *View) learnKinds(workers []*nodev1.WorkerInfo) {
	for _, info := range workers {
		v.mu.Lock()
		if !slices.ContainsFunc(v.kinds, func(kind *nodev1.WorkerInfo) bool {
			return sandbox.ResourcesOf(kind.Capacity) == sandbox.ResourcesOf(info.Capacity) && slices.Equal(kind.Roots, info.Roots)
		}) {
			v.kinds = append(v.kinds, info)
		}
		v.mu.Unlock()
	}
}

func suits(info *nodev1.WorkerInfo, spec *sandbox.Spec) bool {
	return sandbox.ResourcesOf(info.Capacity).Fits(sandbox.Shape(spec)) && (spec.Root == "" || slices.Contains(info.Roots, spec.Root))
}

// NeverFits reports whether no worker that this scheduler has ever seen could run the spec, even
// when empty. It says false unless it has the whole fleet in view.
func (v *View) NeverFits(spec *sandbox.Spec) bool {
	v.mu.RLock()
	never := len(v.kinds) > 0 && !slices.ContainsFunc(v.kinds, func(kind *nodev1.WorkerInfo) bool { return suits(kind, spec) })
	v.mu.RUnlock()
	return never && v.Complete()
}

// Complete reports whether every cell has been heard from at some time.
func (v *View) Complete() bool {
	return int(v.heard.Load()) == len(v.cells)
}

// Collectors returns the addresses of a cell's collectors.
func (v *View) Collectors(cell uint32) []string {
	c := v.cells[cell]
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.digest.GetCollectors()
}

// Owner returns the worker of a sandbox, if its incarnation is in view.
func (v *View) Owner(id sandbox.ID) *nodev1.WorkerInfo {
	c := v.cells[id.Cell]
	c.mu.Lock()
	defer c.mu.Unlock()
	i, found := slices.BinarySearchFunc(c.workers, id.Incarnation, func(w *worker, n uint32) int { return int(w.info.Incarnation) - int(n) })
	if !found {
		return nil
	}
	return c.workers[i].info
}

// Describe returns what the view has of one cell, and of its workers if they are wanted.
func (v *View) Describe(number uint32, withWorkers bool, seats []*nodev1.Seat) (*apiv1.Fleet_Cell, []*apiv1.Fleet_Worker) {
	c := v.cells[number]
	c.mu.Lock()
	defer c.mu.Unlock()
	var workers []*apiv1.Fleet_Worker
	var capacity, free sandbox.Resources
	for _, w := range c.workers {
		capacity, free = capacity.Plus(sandbox.ResourcesOf(w.info.Capacity)), free.Plus(c.published(w))
		if withWorkers {
			workers = append(workers, &apiv1.Fleet_Worker{
				Name: w.info.Name, Cell: number, Address: w.info.Address, Roots: w.info.Roots, Runtime: w.info.Runtime,
				Capacity: w.info.Capacity, Free: c.published(w).Proto(), Pid: w.info.Pid,
				Witness: slices.ContainsFunc(seats, func(seat *nodev1.Seat) bool { return seat.Boot == w.info.Boot }),
			})
		}
	}
	return &apiv1.Fleet_Cell{
		Cell: number, Reachable: time.Since(c.heardAt) < SilentAfter, Leader: c.digest.GetLeader(), Collectors: c.digest.GetCollectors(),
		Workers: uint32(len(c.workers)), Capacity: capacity.Proto(), Free: free.Proto(), Counts: c.digest.GetCounts(), Backlog: c.digest.GetBacklog(),
	}, workers
}

// Close closes every connection.
func (v *View) Close() {
	for _, c := range v.cells {
		c.mu.Lock()
		for len(c.pool) > 0 {
			c.disconnect(c.pool[0])
		}
		c.mu.Unlock()
	}
}
