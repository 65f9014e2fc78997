package pool

import (
	"context"
	"os"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/worker/admission"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/fence"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/hostdir"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/rootfs"
)

// Making a slot's cgroups, its view of a root and a network namespace takes locks of the whole host, and ten times as
// long as using old ones. So some are made ahead.

// A Maker has helpers make what slots hold. Each method returns nothing if it fails, and a start will say why.
type Maker interface {
	MakeInit(b *Slot, key InitKey) *KeptInit
	MakeView(b *Slot, root *rootfs.Root) View
	MakeNetwork() *os.File
}

// Spares is how many of each are to be ready. Views are made only for slots that can have no init, which makes its own.
type Spares struct{ Slots, Networks, Inits, Views int }

// Once starts have drawn on the pool, only so many slots are kept free until the host is idle again. Each new cgroup holds the lock
// that every start needs, for milliseconds on a large host, and a steady load never uses it. See journal/slow-hosts.md.
const spareSlotsUnderLoad = 128

// A Stocker keeps a pool stocked for one fence.
type Stocker struct {
	Pool   *Pool
	Fence  *fence.Fence
	Maker  Maker
	Wanted Spares
	Roots  []*rootfs.Root // which share the spare inits and views equally
	Lean   bool           // so any init serves any run

	Host            *admission.Host
	Gate            *hostdir.Gate // the host's: see inSpareTime
	HostLacksMemory *atomic.Bool

	Drawn chan struct{} // has room for one: see NoteDrawn
}

// NoteDrawn says that a start has taken from the pool.
func (s *Stocker) NoteDrawn() { env.Wake(s.Drawn) }

// Fill makes a new worker's spares of every kind, until ctx ends.
func (s *Stocker) Fill(ctx context.Context) {
	s.refill(ctx, s.Wanted.Slots)
	s.makeViews(ctx)
	for s.inSpareTime(ctx, s.addSpareInit) {
	}
}

// KeepFilled runs until the fence has begun. It calls onDraw after starts.
func (s *Stocker) KeepFilled(onDraw func()) {
	for ctx, slots := s.Fence.Broken, s.Wanted.Slots; ; {
		s.refill(ctx, slots)
		select {
		case <-s.Drawn:
			onDraw()
		case <-ctx.Done():
			return
		}
		slots = min(s.Wanted.Slots, spareSlotsUnderLoad)
		if (s.Pool.lacksSpares(slots) || s.lacksNetworks()) && !ctxtime.Sleep(ctx, hostdir.RestockDelay) {
			return
		}
	}
}

func (s *Stocker) lacksNetworks() bool {
	return s.Pool.Networks.Count() < min(s.Wanted.Networks, s.Pool.WithoutInit())
}

// Sweep is called each SweepEvery. It drops the inits, views and bases that are idle, and makes the remaining spares once the host has
// stopped starting sandboxes.
func (s *Stocker) Sweep() {
	s.Pool.dropIdle(time.Now())
	surplus := s.Pool.FreeCount() - s.Pool.WithoutInit() - s.Wanted.Inits
	isUnwanted := func(b *Slot) bool {
		if time.Since(b.freedAt) < initIdleFor {
			return false
		}
		surplus--
		return b.Kept.Key.Run != "" || s.Lean && surplus >= 0
	}
	for _, kept := range s.Pool.TakeInits(isUnwanted) {
		s.Pool.Dismiss(kept)
		s.NoteDrawn() // its slot needs a network namespace again, and that one may not have come back
	}
	// A host that is short of memory needs the next sweep, so this does not wait for memory.
	makeWhileIdle := func(add func() bool) bool {
		return s.Host.Idle(time.Now()) && !s.HostLacksMemory.Load() && s.inSpareTime(s.Fence.Broken, add)
	}
	for s.Wanted.Slots > spareSlotsUnderLoad && s.Pool.lacksSpares(s.Wanted.Slots) && makeWhileIdle(s.addSlots) {
	}
	for s.Wanted.Inits > 0 && makeWhileIdle(s.addSpareInit) {
	}
}

// refill makes the slots and network namespaces that are lacking.
func (s *Stocker) refill(ctx context.Context, slots int) {
	s.refillSlots(ctx, slots)
	for s.lacksNetworks() && s.inSpareTime(ctx, s.addNetwork) {
	}
}

// RefillSlots makes only the slots.
func (s *Stocker) RefillSlots(ctx context.Context) { s.refillSlots(ctx, s.Wanted.Slots) }

func (s *Stocker) refillSlots(ctx context.Context, wanted int) {
	for s.Pool.lacksSpares(wanted) && s.inSpareTime(ctx, s.addSlots) {
	}
}

// addSlots makes several in a turn until the worker offers room, or one start that stays late would keep it from that for half a minute.
func (s *Stocker) addSlots() bool {
	const firstSlotsPerTurn = 16
	added := s.addSlot()
	for made := 1; made < firstSlotsPerTurn && !s.Pool.HasMade(s.Wanted.Slots); made++ {
		s.addSlot()
	}
	return added
}

// addSlot gives a lean slot its init at once, so that a worker which offers room has them all.
func (s *Stocker) addSlot() bool {
	added := s.Pool.addSpare()
	if added && s.Lean {
		s.addSpareInit()
	}
	return added
}

// inSpareTime makes one spare, and reports whether it has. The kernel serves its locks in order, so a start would wait behind every
// worker that is making spares, at each of its steps. So only a few do at once, and they give way to starts that are late.
func (s *Stocker) inSpareTime(ctx context.Context, add func() bool) bool {
	if s.Host.Lagging(time.Now()) {
		ctxtime.Sleep(ctx, hostdir.RestockDelay)
	}
	for s.HostLacksMemory.Load() && ctxtime.Sleep(ctx, SweepEvery) {
	}
	if ctx.Err() != nil || s.Fence.Fenced() {
		return false
	}
	defer s.Gate.Leave(s.Gate.EnterAmong(hostdir.SparePasses, hostdir.SparePassTime))
	return add()
}

func (s *Stocker) addNetwork() bool {
	network := s.Maker.MakeNetwork()
	s.Pool.Networks.Give(network, nil)
	return network != nil
}

// addSpareInit makes an init ahead, unless each of --spare-slots has one, and reports whether it did. The named roots, if any, share them equally.
// With them a host can begin a launch at its full rate, and not at a third of that. Unless they are lean they are off by default, since each
// takes about 0.5 MB, and its superblocks slow any worker that stops. Set that flag on a host that launches thousands at once. See journal/kept-inits.md.
func (s *Stocker) addSpareInit() bool {
	if s.Wanted.Inits == 0 || s.Fence.Fenced() {
		return false
	}
	return s.Pool.equip(s.Wanted.Inits, func(b *Slot, number int) {
		b.Kept = s.Maker.MakeInit(b, InitKey{Root: s.Roots[number%len(s.Roots)]})
	})
}

// makeViews makes a view for each of --spare-slots. The named roots, if any, share them equally, each in the slots that are taken first.
// It lets one host launch 3,000 a second and not 2,000. It is off by default, since thousands of idle views make any worker that
// stops hold up its neighbours' starts. Set that flag on a host that launches thousands at once. See journal/cost-of-right-answers.md.
func (s *Stocker) makeViews(ctx context.Context) {
	if s.Wanted.Views == 0 {
		return
	}
	s.Pool.mu.Lock()
	slots := s.Pool.all[:min(s.Wanted.Views/len(s.Roots), len(s.Pool.all))]
	s.Pool.mu.Unlock()
	for _, b := range slots {
		for _, root := range s.Roots {
			if ctx.Err() != nil {
				return
			}
			view := s.Maker.MakeView(b, root)
			if view.Namespace == nil {
				return
			}
			s.Pool.KeepView(b, root, view)
		}
	}
}
