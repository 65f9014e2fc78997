package linux

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/tracing"
)

// Taking what uncharged.go counts takes CPU. So a sandbox is counted again only once it has used some, and one
// that sleeps costs next to nothing.

const (
	// At each tick the guard looks at the CPU of every sandbox that is new or was busy, and of a few others in turn.
	busyTick, idleTick, idlePerTick = 40 * time.Millisecond, 100 * time.Millisecond, 2
	// staysBusy outlasts the waits of a sandbox that is throttled.
	staysBusy = 2 * cpuPeriod
	// A sandbox is counted once it has used countAfter more CPU, and countCostShare times what its last count took.
	countAfter, countCostShare = 20 * time.Millisecond, 8
	// longestPace keeps a count that was slow, by chance or by design, from putting the next off for long.
	longestPace = 2 * time.Second
)

// A guard ends the sandboxes that hold too much of the kernel's memory outside their cgroups.
type guard struct {
	mu    sync.Mutex
	added []*watched
	wake  context.CancelFunc // set once it has had nothing to watch
}

type watched struct {
	*process
	kernelMemory *tracing.Account
	busyAt       time.Time
	// Its live processes' CPU at busyAt and at the last count, and how long that count took.
	seen, counted, cost time.Duration
	allUsed             time.Duration // by all of the worker's sandboxes, at the last look
}

func (g *guard) add(p *process) {
	if p.slot.cgroups == nil {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.added = append(g.added, &watched{process: p, kernelMemory: p.hostFaults.traces.account})
	if g.wake != nil {
		g.wake()
	}
}

// awaitAdded lets an empty worker sleep.
func (g *guard) awaitAdded(ctx context.Context) {
	ctx, wake := context.WithCancel(ctx)
	defer wake()
	g.mu.Lock()
	none := len(g.added) == 0
	g.wake = wake
	g.mu.Unlock()
	if none {
		<-ctx.Done()
	}
}

func (g *guard) takeAdded() (added []*watched) {
	g.mu.Lock()
	defer g.mu.Unlock()
	added, g.added = g.added, nil
	return added
}

func (g *guard) run(ctx context.Context, all *cgroups, occupied *occupancy) {
	meter := openCPUMeter(all)
	defer meter.Close()
	var busy, idle []*watched
	for tick := idleTick; occupied.sleep(ctx, tick); {
		idle = slices.DeleteFunc(idle, (*watched).hasEnded)
		allUsed, known := meter.used()
		turn := min(idlePerTick, len(idle))
		if turn > 0 && known && allUsed-idle[0].allUsed < countAfter { // none has woken, and a starved host has no CPU for looks
			turn = 0
		}
		due := slices.Concat(busy, g.takeAdded(), idle[:turn])
		busy, idle, tick = nil, idle[turn:], idleTick
		for _, w := range slices.DeleteFunc(due, (*watched).hasEnded) {
			w.allUsed = allUsed
			if w.look(ctx) {
				busy, tick = append(busy, w), busyTick
			} else {
				idle = append(idle, w)
			}
		}
		if len(busy)+len(idle) == 0 {
			g.awaitAdded(ctx)
			tick = busyTick
		}
	}
}

func (w *watched) hasEnded() bool { return w.live.Err() != nil }

// look reports whether the sandbox may be using its CPU.
func (w *watched) look(ctx context.Context) bool {
	if w.kernelMemory.Kills() > 0 { // each of its other processes could take a little more before it was killed too
		w.killForMemory(errors.New("it holds too much of the kernel's own memory"))
	}
	if all, err := w.slot.cgroups.cpuUsed(); err == nil && all-w.usageBefore.cpu < countAfter { // which is cheaper than listing its processes
		return false
	}
	pids, used := w.slot.cgroups.processes()
	if w.isDue(used) {
		began := time.Now()
		if excess := w.excess(ctx, pids); excess != nil {
			w.killForMemory(excess)
		}
		w.counted, w.cost = used, time.Since(began)
	}
	if (used - w.seen).Abs() >= countAfter {
		w.seen, w.busyAt = used, time.Now()
	}
	return time.Since(w.busyAt) < staysBusy
}

// isDue reports whether a sandbox whose processes have used so much CPU is to be counted again.
func (w *watched) isDue(used time.Duration) bool {
	return (used - w.counted).Abs() >= countAfter+min(countCostShare*w.cost, longestPace)
}

// processes returns those of a slot, and the CPU that they have used.
func (c *cgroups) processes() (pids []int, used time.Duration) {
	const processClock = 2 // CPUCLOCK_SCHED
	members, _ := c.members()
	for _, pid := range members {
		var cpu unix.Timespec
		if unix.ClockGettime(^int32(pid)<<3|processClock, &cpu) == nil {
			pids, used = append(pids, pid), used+time.Duration(cpu.Nano())
		}
	}
	return pids, used
}
