package hostdir

import (
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
)

const (
	// maxStartsInFlight is for the whole host: past it, starts only queue on the kernel's locks.
	maxStartsInFlight = 32
	// passTime is how long a pass is good for. One that is held by a worker that has been stopped
	// or killed, or by a start that is slow, is free again after this.
	passTime = 10 * time.Millisecond
	// A start in an image takes the mount lock 10 to 15 times, and a long queue for that lock moves more slowly than a short one.
	// So such starts share fewer passes, which last longer, and give them back once their mounts are made.
	ImagePasses, ImagePassTime = 20, 50 * time.Millisecond
	// What is made ahead or removed has a gate of its own. Its passes outlast a long wait for the lock on cgroups, or that would let ever more in.
	SparePasses, SparePassTime = 4, 500 * time.Millisecond
)

// A Gate limits the starts in flight of all the workers of a host, through a page that they share.
type Gate struct {
	queue  sync.Mutex // so that a worker has one thread waiting, not one for each start
	Shared *SharedGate
}

type SharedGate struct {
	expiries [maxStartsInFlight]atomic.Int64 // of each pass, on CLOCK_MONOTONIC; 0 if it is free
	waiting  atomic.Int64                    // until when somebody may be asleep
	Returns  atomic.Uint32                   // a futex that counts passes given back
}

// A Pass lets one start through.
type Pass struct {
	number   int
	expiryNs int64
}

func OpenGate(hostDir string) (*Gate, error) {
	shared, err := kernel.MapShared[SharedGate](filepath.Join(hostDir, "gate"))
	return &Gate{Shared: shared}, err
}

func (g *Gate) Enter() Pass { return g.EnterAmong(maxStartsInFlight, passTime) }

func (g *Gate) EnterAmong(passes int, lasts time.Duration) Pass {
	g.queue.Lock()
	defer g.queue.Unlock()
	for {
		returns, now := g.Shared.Returns.Load(), kernel.ClockNs(unix.CLOCK_MONOTONIC)
		mine := now + int64(lasts)
		for number := range passes {
			expiry := &g.Shared.expiries[number]
			// One that is far in the future was taken under another time namespace.
			if old := expiry.Load(); (old < now || old > now+int64(time.Second)) && expiry.CompareAndSwap(old, mine) {
				return Pass{number, mine}
			}
		}
		g.Shared.waiting.Store(mine)
		timeout := unix.NsecToTimespec(int64(max(passTime/2, lasts/10))) // hundreds of workers may be waiting
		g.futex(futexWait, returns, &timeout)
	}
}

// Leave may be called twice.
func (g *Gate) Leave(p Pass) {
	if p != (Pass{}) && g.Shared.expiries[p.number].CompareAndSwap(p.expiryNs, 0) {
		g.Shared.Returns.Add(1)
		if g.Shared.waiting.Load() > kernel.ClockNs(unix.CLOCK_MONOTONIC) {
			g.futex(futexWake, 1, nil)
		}
	}
}

const futexWait, futexWake = 0, 1

// futex ignores errors, because the caller looks again however it was woken.
func (g *Gate) futex(operation uintptr, value uint32, timeout *unix.Timespec) {
	_, _, _ = unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&g.Shared.Returns)), operation,
		uintptr(value), uintptr(unsafe.Pointer(timeout)), 0, 0)
}
