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

	"github.com/swarmbox/swarmbox/internal/worker/runtime"
)

const (
	// maxStartsInFlight is for the whole host: past it, starts only queue on the kernel's locks.
	maxStartsInFlight = 32
	// passTime is how long a pass is good for. One that is held by a worker that has been stopped
	// or killed, or by a start that is slow, is free again after this.
	passTime = 10 * time.Millisecond
	// The host's workers may have about half a second of starts waiting, between them.
	waitingPerCore, maxWaiting = 160, 4096
	// A host whose starts are late is allowed a share of that, but never less than this.
	leastShare, minWaiting = 1.0 / 16, 32
	// The share grows back from nothing in this long. Any faster, and the host would be flooded
	// again before the lateness could show.
	recovery = 20 * time.Second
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
	wholeAt  atomic.Int64                    // when the share will be whole again
	// The starts that were reserved in each recent second: that second, above countBits of count.
	reserved [reservedSeconds]atomic.Int64
}

// A pass lets one start through.
type pass struct {
	number   int
	expiryNs int64
	attempt
}

// An attempt is some work for the kernel that should be quick.
type attempt struct {
	beganNs int64
	share   float64 // the host's, as it began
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

func (g *gate) begin() attempt {
	defer goruntime.KeepAlive(g)
	now := clockNs(unix.CLOCK_MONOTONIC)
	return attempt{now, g.shared.share(now)}
}

func (g *gate) finish(a attempt) {
	defer goruntime.KeepAlive(g)
	g.shared.noteStart(a, clockNs(unix.CLOCK_MONOTONIC))
}

func (g *gate) enter() pass {
	began := g.begin()
	g.queue.Lock()
	defer g.queue.Unlock()
	for {
		returns, now := g.shared.returns.Load(), clockNs(unix.CLOCK_MONOTONIC)
		mine := now + int64(passTime)
		for number := range g.shared.expiries {
			expiry := &g.shared.expiries[number]
			// One that is far in the future was taken under another time namespace.
			if old := expiry.Load(); (old < now || old > now+int64(time.Second)) && expiry.CompareAndSwap(old, mine) {
				return pass{number, mine, began}
			}
		}
		g.shared.waiting.Store(mine)
		timeout := unix.NsecToTimespec(int64(passTime / 2))
		g.futex(futexWait, returns, &timeout)
	}
}

func (g *gate) leave(p pass) {
	g.finish(p.attempt)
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
	whole := min(waitingPerCore*goruntime.NumCPU(), maxWaiting)
	if waiting >= max(int64(float64(whole)*g.shared.share(now)), minWaiting) {
		return nil
	}
	g.count(second, 1)
	return func() { g.count(second, -1) }
}

// share is how much of its allowance of waiting starts the host has now.
func (s *sharedGate) share(now int64) float64 {
	left := s.wholeAt.Load() - now
	if left <= 0 || left > int64(recovery) { // the latter was set under another time namespace
		return 1
	}
	return 1 - float64(left)/float64(recovery)
}

// noteStart cuts the share to one at which a late start would have been on time.
func (s *sharedGate) noteStart(a attempt, now int64) {
	waited := now - a.beganNs
	if waited <= int64(runtime.MaxStartWait) {
		return
	}
	if share := max(a.share*float64(runtime.MaxStartWait)/float64(waited), leastShare); share < s.share(now) {
		s.wholeAt.Store(now + int64((1-share)*float64(recovery))) // a lost update is only a lost sample
	}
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
