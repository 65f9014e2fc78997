package linux

import (
	"os"
	"path/filepath"
	goruntime "runtime"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/runtime"
)

const (
	// maxStartsInFlight is for the whole host: past it, starts only queue on the kernel's locks.
	maxStartsInFlight = 32
	// passTime is how long a pass is good for. One that is held by a worker that has been stopped
	// or killed, or by a start that is slow, is free again after this.
	passTime = 10 * time.Millisecond
	// congestedFor is how long after a late start the host counts as congested.
	congestedFor = 100 * time.Millisecond
	// A congested host may have this many times fewer starts waiting.
	congestedShare = 4
	// The host's workers may have about half a second of starts waiting, between them.
	waitingPerCore, maxWaiting = 160, 4096
	// A reservation counts for this many seconds at most, since its worker may have been killed.
	reservedSeconds = 3
	countBits       = 24
)

// A gate limits the starts in flight of all the workers of a host, through a page that they share.
type gate struct {
	queue  sync.Mutex // so that a worker has one thread waiting, not one for each start
	shared *sharedGate
}

type sharedGate struct {
	expiries [maxStartsInFlight]atomic.Int64 // of each pass, on CLOCK_MONOTONIC; 0 if it is free
	waiting  atomic.Int64                    // until when somebody may be asleep
	returns  atomic.Uint32                   // a futex that counts passes given back
	lateAt   atomic.Int64                    // when a start last finished late
	// The starts that were reserved in each recent second: that second, above countBits of count.
	reserved [reservedSeconds]atomic.Int64
}

// A pass lets one start through.
type pass struct {
	number   int
	expiryNs int64
	askedNs  int64
}

func openGate(hostDir string) (*gate, error) {
	file, err := os.OpenFile(filepath.Join(hostDir, "gate"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size := int(unsafe.Sizeof(sharedGate{}))
	if err := unix.Fallocate(int(file.Fd()), 0, 0, int64(size)); err != nil {
		return nil, os.NewSyscallError("fallocate", err)
	}
	page, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	g := &gate{shared: (*sharedGate)(unsafe.Pointer(&page[0]))}
	// A start that is still returning may touch the page after the runtime has been closed.
	goruntime.AddCleanup(g, func(page []byte) { _ = unix.Munmap(page) }, page)
	return g, nil
}

func (g *gate) enter() pass {
	asked := clockNs(unix.CLOCK_MONOTONIC)
	g.queue.Lock()
	defer g.queue.Unlock()
	for {
		returns, now := g.shared.returns.Load(), clockNs(unix.CLOCK_MONOTONIC)
		mine := now + int64(passTime)
		for number := range g.shared.expiries {
			expiry := &g.shared.expiries[number]
			// One that is far in the future was taken under another time namespace.
			if old := expiry.Load(); (old < now || old > now+int64(time.Second)) && expiry.CompareAndSwap(old, mine) {
				return pass{number, mine, asked}
			}
		}
		g.shared.waiting.Store(mine)
		timeout := unix.NsecToTimespec(int64(passTime / 2))
		g.futex(futexWait, returns, &timeout)
	}
}

func (g *gate) leave(p pass) {
	if now := clockNs(unix.CLOCK_MONOTONIC); now-p.askedNs > int64(runtime.MaxStartWait) {
		g.shared.lateAt.Store(now)
	}
	if g.shared.expiries[p.number].CompareAndSwap(p.expiryNs, 0) {
		g.shared.returns.Add(1)
		if g.shared.waiting.Load() > clockNs(unix.CLOCK_MONOTONIC) {
			g.futex(futexWake, 1, nil)
		}
	}
	goruntime.KeepAlive(g)
}

func (g *gate) reserve() (release func()) {
	now := clockNs(unix.CLOCK_MONOTONIC)
	second, waiting := now/int64(time.Second), int64(0)
	for i := range g.shared.reserved {
		if n := g.shared.reserved[i].Load(); second-n>>countBits < reservedSeconds && n>>countBits <= second {
			waiting += n & (1<<countBits - 1)
		}
	}
	sinceLate := now - g.shared.lateAt.Load()
	limit := int64(min(waitingPerCore*goruntime.NumCPU(), maxWaiting))
	if sinceLate >= 0 && sinceLate < int64(congestedFor) {
		limit /= congestedShare // and not nothing: the last starts of a burst are the late ones
	}
	if waiting >= limit {
		return nil
	}
	g.count(second, 1)
	return func() { g.count(second, -1) }
}

func (g *gate) count(second, delta int64) {
	defer goruntime.KeepAlive(g)
	for bucket := &g.shared.reserved[second%reservedSeconds]; ; {
		old := bucket.Load()
		next := old + delta
		if old>>countBits != second {
			if next = second<<countBits + delta; delta < 0 {
				return // it has stopped counting already
			}
		}
		if bucket.CompareAndSwap(old, next) {
			return
		}
	}
}

const futexWait, futexWake = 0, 1

// futex ignores errors, because the caller looks again however it was woken.
func (g *gate) futex(operation uintptr, value uint32, timeout *unix.Timespec) {
	_, _, _ = unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&g.shared.returns)), operation,
		uintptr(value), uintptr(unsafe.Pointer(timeout)), 0, 0)
}

func clockNs(clock int32) int64 {
	var now unix.Timespec
	_ = unix.ClockGettime(clock, &now) // it fails only for a clock that does not exist
	return now.Nano()
}
