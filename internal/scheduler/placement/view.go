// Package placement is a scheduler's cached view of the fleet, and its choice of workers.
//
// The view is always somewhat stale, and shared with no other scheduler. So choices are random,
// leaning towards room, and a worker that turns out to be full simply refuses. choose.go picks a
// worker, offer.go says how much to send it, pool.go keeps the connections, and keep.go leaves room
// for large sandboxes. ring.go sends each image to the workers that have it. It does no I/O and reads no clock.
package placement

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/retry"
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
	dial Dial

	mu     sync.Mutex
	cells  []*cell
	random *rand.Rand
	heard  int                // cells that have a digest
	kinds  map[string][]*kind // by certificate: those that it has seen, or that a ledger remembered
	hosts  map[hostName]*host
	// shortfall is a moving mean of how many fewer sandboxes workers have room for than the view says.
	shortfall float64
	// guesses throttles the offers to workers that look full, and the dials that may not find room.
	guesses retry.Throttle
	// probePaidAt is when a worker that looked full last had room.
	probePaidAt time.Time

	ring      []ringPlace        // in order of point; nil when workers have come or gone
	surpluses map[string]surplus // by image
}

type cell struct {
	view    *View
	number  uint32
	life    uint64
	digest  *nodev1.Digest
	heardAt time.Time
	asOf    time.Time // when the oldest news in the digest may have been true
	workers []*worker // in the order of the digest's columns
	most    sandbox.Resources
	keptFor *nodev1.Digest // the digest by which room was last kept
	mean    sandbox.Resources
	meanFor *nodev1.Digest // the digest that mean is of
	pool    []*worker      // those that it is connected to
}

// NewView returns a view that knows no workers.
func NewView(cells int, random *rand.Rand, dial Dial) *View {
	v := &View{dial: dial, random: random, guesses: retry.Throttle{Reserve: retry.SharedReserve}}
	v.kinds, v.hosts = map[string][]*kind{}, map[hostName]*host{}
	v.Grow(cells)
	return v
}

// Grow gives the view at least so many cells.
func (v *View) Grow(cells int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for number := len(v.cells); number < cells; number++ {
		v.cells = append(v.cells, &cell{view: v, number: uint32(number)})
	}
}

// Update takes a cell's next digest. The first of a stream replaces the list of workers.
func (v *View) Update(now time.Time, number uint32, digest *nodev1.Digest, first bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	c := v.cells[number]
	if digest.Panel != nil && digest.Panel.Life != c.life {
		c.life = digest.Panel.Life
		for len(c.pool) > 0 {
			c.disconnect(c.pool[0])
		}
	}
	if first || len(digest.Joined)+len(digest.Left) > 0 {
		c.updateWorkers(digest, first)
	}
	for _, info := range digest.Absent {
		v.kindOf(info)
		v.forgetKinds(info.Certificate)
	}
	digest.Joined, digest.Left, digest.Absent = nil, nil, nil
	if c.digest == nil {
		v.heard++
	}
	c.digest, c.heardAt = digest, now
	c.asOf = c.heardAt.Add(-digestLag - time.Duration(digest.LingerMs)*time.Millisecond)
	c.most = sandbox.Resources{Slots: most(digest.Slots), CPUMillis: most(digest.CpuMillis), MemoryMiB: most(digest.MemoryMib)}
	c.fillPool()
}

func (c *cell) updateWorkers(digest *nodev1.Digest, first bool) {
	c.view.ring = nil
	gone := map[uint32]*worker{}
	c.workers = slices.DeleteFunc(c.workers, func(w *worker) bool {
		_, left := slices.BinarySearch(digest.Left, w.incarnation)
		if left || first {
			if twin := gone[w.incarnation]; twin != nil { // only a faulty ledger lists one twice
				c.drop(twin)
			}
			gone[w.incarnation] = w
		}
		return left || first
	})
	var newcomers []*worker
	for _, info := range digest.Joined {
		w := gone[info.Incarnation]
		if w == nil {
			w = c.view.newWorker(info)
			newcomers = append(newcomers, w)
		}
		delete(gone, info.Incarnation)
		c.workers = append(c.workers, w)
	}
	for _, number := range slices.Sorted(maps.Keys(gone)) {
		c.drop(gone[number])
	}
	for i, w := range c.workers {
		w.index = i
	}
	c.resample(newcomers)
}

// drop is for a worker that has left.
func (c *cell) drop(w *worker) {
	c.disconnect(w)
	c.view.release(w)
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

// CannotRefuse returns the right error for a spec that got no worker, if "no room" would not be true.
func (v *View) CannotRefuse(now time.Time, spec *sandbox.Spec) *apiv1.Error {
	v.mu.Lock()
	defer v.mu.Unlock()
	switch {
	case v.heard < len(v.cells):
		return sandbox.Unavailable("this scheduler has yet to hear from every cell, so there may be room; try another")
	case len(v.kinds) == 0 || v.anyKindSuits(spec):
		return nil
	case !v.current(now):
		return sandbox.Unavailable("no worker that this scheduler knows could run it, but it has lost touch with a cell; try another")
	}
	if largest := v.largestDiskFor(spec); largest > 0 {
		return sandbox.BadRequest("no worker's disk could hold a disk_mib of %d; the largest that fits is %d", sandbox.DiskRequestMiB(spec), largest)
	}
	return sandbox.BadRequest("no worker has %v, even when it is empty", sandbox.NeedOf(spec))
}

// current reports whether every cell has been heard from lately. Even then, a worker may have just joined unseen.
func (v *View) current(now time.Time) bool {
	return !slices.ContainsFunc(v.cells, func(c *cell) bool { return c.silent(now) })
}

// HasSeen reports whether the view has all the workers that had joined a cell when its ledger gave this answer.
func (v *View) HasSeen(cell uint32, joins *nodev1.StatusResponse) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	c := v.cells[cell]
	return c.life == joins.Life && c.digest.GetNextIncarnation() >= joins.NextIncarnation
}

// Collectors returns the addresses of a cell's collectors.
func (v *View) Collectors(cell uint32) []string {
	v.mu.Lock()
	defer v.mu.Unlock()
	c := v.cells[cell]
	return c.digest.GetCollectors()
}

// Owner returns the name and address of a sandbox's worker, or nothing if its incarnation is not in view.
func (v *View) Owner(id sandbox.ID) (name, address string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	c := v.cells[id.Cell]
	if w := c.owner(id); w != nil {
		return w.name, w.address
	}
	return "", ""
}

// Describe returns what the view has of one cell, and of its workers if they are wanted.
func (v *View) Describe(now time.Time, number uint32, withWorkers bool, seats []*nodev1.Seat) (*apiv1.Fleet_Cell, []*apiv1.Fleet_Worker) {
	v.mu.Lock()
	defer v.mu.Unlock()
	c := v.cells[number]
	var workers []*apiv1.Fleet_Worker
	var capacity, free sandbox.Resources
	for _, w := range c.workers {
		capacity, free = capacity.Plus(w.Capacity), free.Plus(c.published(w))
		if withWorkers {
			workers = append(workers, &apiv1.Fleet_Worker{
				Name: w.name, Cell: number, Address: w.address, Roots: w.Roots, Runtime: w.Runtime,
				Capacity: w.Capacity.Proto(), Free: c.published(w).Proto(), Pid: w.pid, Zone: w.zone, ShortOf: c.shortOf(w),
				Witness: slices.ContainsFunc(seats, func(seat *nodev1.Seat) bool { return seat.Boot == w.boot && seat.Name == w.name }),
			})
		}
	}
	cell := &apiv1.Fleet_Cell{
		Cell: number, Reachable: now.Sub(c.heardAt) < SilentAfter, Leader: c.digest.GetLeader(), Collectors: c.digest.GetCollectors(),
		Workers: uint32(len(c.workers)), Capacity: capacity.Proto(), Free: free.Proto(),
	}
	if d := c.digest; cell.Reachable {
		cell.Counts, cell.Backlog, cell.KeyTrouble, cell.ZoneRisk, cell.Draining = d.Counts, d.Backlog, d.KeyTrouble, d.ZoneRisk, d.Draining
		cell.Drained, cell.MissingWorkers = d.Vacated, d.MissingWorkers
		cell.LeastLeaseS, cell.BacklogAgeS = float64(d.LeastLeaseMs)/1000, float64(d.BacklogAgeS)
	}
	return cell, workers
}

func (c *cell) shortOf(w *worker) *apiv1.Supply {
	if supply, isShort := c.digest.GetShortOf()[w.incarnation]; isShort {
		return &supply
	}
	return nil
}

// Close closes every connection.
func (v *View) Close() {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, c := range v.cells {
		for len(c.pool) > 0 {
			c.disconnect(c.pool[0])
		}
	}
}
