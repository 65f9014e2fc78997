// Package guard ends the sandboxes that hold too much of the kernel's memory outside their cgroups.
package guard

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/pulse"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/tracing"
)

// Taking what uncharged.go counts takes CPU. So a sandbox is counted again only once it has used some, and one
// that sleeps costs nothing.

const (
	// At each tick the guard looks at the CPU of every sandbox that is new or was busy, and of a few others that are not parked, in turn.
	busyTick, idlePerTick = 40 * time.Millisecond, 5
	// staysBusy outlasts the waits of a sandbox that is throttled.
	staysBusy = 2 * cgroup.CPUPeriod
	// A sandbox is counted once it has used CountAfter more CPU, and countCostShare times what its last count took.
	CountAfter, countCostShare = 20 * time.Millisecond, 8
	// longestPace keeps a count that was slow, by chance or by design, from putting the next off for long.
	longestPace = 2 * time.Second
)

// A Guard ends the sandboxes that hold too much of the kernel's memory outside their cgroups.
type Guard struct {
	Pulse *pulse.Pulse // its ticks while none is busy

	mu    sync.Mutex
	added []*Watch
}

// A Sandbox is what a guard needs of a sandbox.
type Sandbox interface {
	HasEnded() bool
	// IsParked is true of a sandbox whose threads are all known to be asleep.
	IsParked() bool
	KillForMemory(why error)
}

// A Watch is a guard's record of one sandbox.
type Watch struct {
	Sandbox
	Cgroups      *cgroup.Group
	KernelMemory *tracing.Account
	MemoryBytes  int64
	// The cgroups' counts when it began, which are of its slot's earlier sandboxes.
	CpuBefore     time.Duration
	BuffersBefore int64
	LookedAtCPU   *atomic.Int64 // is given the cgroups' count at each look

	busyAt time.Time
	// Its live processes' CPU at busyAt and at the last count, and how long that count took.
	seen, counted, cost time.Duration
	allUsed             time.Duration // by all of the worker's sandboxes, at the last look
}

// Add watches a sandbox until it has ended.
func (g *Guard) Add(w *Watch) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.added = append(g.added, w)
}

func (g *Guard) takeAdded() (added []*Watch) {
	g.mu.Lock()
	defer g.mu.Unlock()
	added, g.added = g.added, nil
	return added
}

// Run watches until ctx ends. It takes the cgroups of all the worker's sandboxes, or nil.
func (g *Guard) Run(ctx context.Context, all *cgroup.Group) {
	meter := cgroup.OpenCPUMeter(all)
	defer meter.Close()
	var busy, idle []*Watch
	for len(busy) > 0 && ctxtime.Sleep(ctx, busyTick) || g.Pulse.Await(ctx) {
		allUsed := sync.OnceValues(meter.Used)
		mayHaveRun := func(w *Watch) bool { // a starved host has no CPU for needless looks
			used, known := allUsed()
			return !known || used-w.allUsed >= CountAfter
		}
		due, turns := slices.Concat(busy, g.takeAdded()), idlePerTick
		busy, idle = nil, slices.DeleteFunc(idle, func(w *Watch) bool {
			isDue := turns > 0 && !w.HasEnded() && !w.IsParked() && mayHaveRun(w)
			if isDue {
				due, turns = append(due, w), turns-1
			}
			return isDue || w.HasEnded()
		})
		for _, w := range slices.DeleteFunc(due, (*Watch).HasEnded) {
			if w.IsParked() {
				idle = append(idle, w)
			} else if w.allUsed, _ = allUsed(); w.look(ctx) {
				busy = append(busy, w)
			} else {
				idle = append(idle, w)
			}
		}
	}
}

// look reports whether the sandbox may be using its CPU.
func (w *Watch) look(ctx context.Context) bool {
	if w.KernelMemory.Kills() > 0 { // each of its other processes could take a little more before it was killed too
		w.KillForMemory(errors.New("it holds too much of the kernel's own memory"))
	}
	all, err := w.Cgroups.CPUUsed()
	defer w.LookedAtCPU.Store(int64(all))
	if err == nil && all-w.CpuBefore < CountAfter { // which is cheaper than listing its processes
		return false
	}
	pids, used := w.Cgroups.Processes()
	if w.isDue(used) {
		began := time.Now()
		if excess := w.excess(ctx, pids); excess != nil {
			w.KillForMemory(excess)
		}
		w.counted, w.cost = used, time.Since(began)
	}
	if (used - w.seen).Abs() >= CountAfter {
		w.seen, w.busyAt = used, time.Now()
	}
	return time.Since(w.busyAt) < staysBusy
}

// isDue reports whether a sandbox whose processes have used so much CPU is to be counted again.
func (w *Watch) isDue(used time.Duration) bool {
	return (used - w.counted).Abs() >= CountAfter+min(countCostShare*w.cost, longestPace)
}
