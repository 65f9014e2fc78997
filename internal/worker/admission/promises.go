package admission

import (
	"iter"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/timing"
)

// MaxWorkers is the most that one host can have.
const MaxWorkers = 1 << 14

// promisesLast outlasts the sandboxes of a worker that has died or been paused, and so no longer writes its row.
const promisesLast = timing.LostAfter

// Promises is what each of a host's workers has promised its sandboxes, so that two do not promise the same room.
// It has no pointers or locks, so that processes can share it. Each worker writes only its own row.
type Promises struct {
	rowsUsed atomic.Int64
	rows     [MaxWorkers]row
	// awaitedCPU is the part of each row's CPU that is for sandboxes which wait to resume. It comes last, since older builds lack it.
	awaitedCPU [MaxWorkers]atomic.Int64
}

type row struct {
	untilTick                    atomic.Int64
	cpu, disk, memory, processes promise
}

// A promise is an amount of some source.
type promise struct {
	source atomic.Uint64
	amount atomic.Int64
}

// Strangers are the workers that draw on the same memory or processes as this one, but that its Promises leave out:
// those of other clusters, and those in other containers. Neither method waits.
type Strangers interface {
	// Tell says how much this worker has promised in all.
	Tell(Supplies)
	// Promised sums what they have.
	Promised() Supplies
}

// Sources name where a worker's supplies come from. Workers that give the same number share that supply, unless it is 0.
type Sources struct{ CPU, Disk, Memory, Processes uint64 }

// DrawFrom is called before the worker admits anything, and again if its sources change.
func (h Host) DrawFrom(s Sources) {
	own := &h.Promises.rows[h.Row]
	own.cpu.source.Store(s.CPU)
	own.disk.source.Store(s.Disk)
	own.memory.source.Store(s.Memory)
	own.processes.source.Store(s.Processes)
	for used := h.Promises.rowsUsed.Load(); used <= int64(h.Row); used = h.Promises.rowsUsed.Load() {
		h.Promises.rowsUsed.CompareAndSwap(used, int64(h.Row)+1)
	}
}

// promise says how much the worker has promised in all.
func (h Host) promise(s Supplies) {
	if h.Strangers != nil {
		h.Strangers.Tell(s)
	}
	if h.Promises == nil {
		return
	}
	own := &h.Promises.rows[h.Row]
	own.cpu.amount.Store(s.CPUMillis)
	own.disk.amount.Store(s.DiskMiB)
	own.memory.amount.Store(s.MemoryMiB)
	own.processes.amount.Store(s.Processes)
}

// renewPromises is called at least once for each renewal of the worker's lease.
func (h Host) renewPromises(now time.Time) {
	if h.Promises != nil {
		h.Promises.rows[h.Row].untilTick.Store(h.tickAt(now.Add(promisesLast)))
	}
}

// promisedByOthers sums what the host's other workers have promised from this one's sources.
func (h Host) promisedByOthers(now time.Time) (sum Supplies) {
	if h.Strangers != nil {
		sum = h.Strangers.Promised()
	}
	for _, other := range h.others(now) {
		own := &h.Promises.rows[h.Row]
		sum.CPUMillis += other.cpu.sharedWith(&own.cpu)
		sum.DiskMiB += other.disk.sharedWith(&own.disk)
		sum.MemoryMiB += other.memory.sharedWith(&own.memory)
		sum.Processes += other.processes.sharedWith(&own.processes)
	}
	return sum
}

func (h Host) awaitCPU(millis int64) {
	if h.Promises != nil {
		h.Promises.awaitedCPU[h.Row].Store(millis)
	}
}

// cpuInUseByOthers leaves out what they await, or two resumes could each wait for the other.
func (h Host) cpuInUseByOthers(now time.Time) (millis int64) {
	for i, other := range h.others(now) {
		millis += max(other.cpu.sharedWith(&h.Promises.rows[h.Row].cpu)-h.Promises.awaitedCPU[i].Load(), 0)
	}
	return millis
}

// others yields the rows of the host's other live workers.
func (h Host) others(now time.Time) iter.Seq2[int, *row] {
	return func(yield func(int, *row) bool) {
		if h.Promises == nil {
			return
		}
		thisTick := h.tickAt(now)
		for i := range int(h.Promises.rowsUsed.Load()) {
			if other := &h.Promises.rows[i]; i != h.Row && other.untilTick.Load() >= thisTick && !yield(i, other) {
				return
			}
		}
	}
}

func (p *promise) hasSourceOf(own *promise) bool {
	source := own.source.Load()
	return source != 0 && source == p.source.Load()
}

func (p *promise) sharedWith(own *promise) int64 {
	if !p.hasSourceOf(own) {
		return 0
	}
	return p.amount.Load()
}

// Sharing counts the host's workers that draw memory, and processes, from this one's source, itself included.
func (h Host) Sharing(now time.Time) (memory, processes int64) {
	memory, processes = 1, 1
	for _, other := range h.others(now) {
		own := &h.Promises.rows[h.Row]
		if other.memory.hasSourceOf(&own.memory) {
			memory++
		}
		if other.processes.hasSourceOf(&own.processes) {
			processes++
		}
	}
	return memory, processes
}
