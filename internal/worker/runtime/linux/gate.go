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

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/admission"
)

const (
	// maxStartsInFlight is for the whole host: past it, starts only queue on the kernel's locks.
	maxStartsInFlight = 32
	// passTime is how long a pass is good for. One that is held by a worker that has been stopped
	// or killed, or by a start that is slow, is free again after this.
	passTime = 10 * time.Millisecond
	// A start in an image takes the mount lock 10 to 15 times, and a long queue for that lock moves more slowly than a short one.
	// So such starts share fewer passes, which last longer, and give them back once their mounts are made.
	imagePasses, imagePassTime = 20, 50 * time.Millisecond
	// What is made ahead has a gate of its own, with so many passes.
	sparePasses = 4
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
}

// A pass lets one start through.
type pass struct {
	number   int
	expiryNs int64
}

func openGate(hostDir string) (*gate, error) {
	shared, err := mapShared[sharedGate](filepath.Join(hostDir, "gate"))
	return &gate{shared: shared}, err
}

func openStarts(hostDir string) (admission.Host, error) {
	starts, err := mapShared[admission.Starts](filepath.Join(hostDir, "starts"))
	boot := time.Now().Add(-time.Duration(clockNs(unix.CLOCK_MONOTONIC)))
	return admission.Host{Starts: starts, Cores: goruntime.NumCPU(), Boot: boot}, err
}

// fallocate is a variable so that a test can interrupt it, which newer kernels never do.
var fallocate = unix.Fallocate

// mapShared maps a file for good, since a start that is still returning may touch it after the
// runtime has been closed.
func mapShared[T any](path string) (*T, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size := int(unsafe.Sizeof(*new(T)))
	// On Linux 6.1, any signal interrupts this, even the one by which Go preempts a goroutine.
	err = retryWhile(unix.EINTR, func() error { return fallocate(int(file.Fd()), 0, 0, int64(size)) })
	if err != nil {
		return nil, os.NewSyscallError("fallocate", err)
	}
	page, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	return (*T)(unsafe.Pointer(&page[0])), nil
}

func (g *gate) enter() pass { return g.enterAmong(maxStartsInFlight, passTime) }

// passGate comes before a start takes anything, so that a queue of them holds no scratch disks. One with no image skips the gate
// if an init is ready for it, since it will then take few of the host's locks.
func (e *enclosure) passGate(spec *sandbox.Spec, init initKey) pass {
	switch {
	case len(spec.PinnedImage) > 0:
		e.containers.forecast.noteStart(time.Now(), demand{sandbox.DiskMiB(spec), init.root})
		return e.gate.enterAmong(imagePasses, imagePassTime)
	case e.slots.hasInitFor(init):
		return pass{}
	}
	return e.gate.enter()
}

func (g *gate) enterAmong(passes int, lasts time.Duration) pass {
	g.queue.Lock()
	defer g.queue.Unlock()
	for {
		returns, now := g.shared.returns.Load(), clockNs(unix.CLOCK_MONOTONIC)
		mine := now + int64(lasts)
		for number := range passes {
			expiry := &g.shared.expiries[number]
			// One that is far in the future was taken under another time namespace.
			if old := expiry.Load(); (old < now || old > now+int64(time.Second)) && expiry.CompareAndSwap(old, mine) {
				return pass{number, mine}
			}
		}
		g.shared.waiting.Store(mine)
		timeout := unix.NsecToTimespec(int64(passTime / 2))
		g.futex(futexWait, returns, &timeout)
	}
}

// leave may be called twice.
func (g *gate) leave(p pass) {
	if p != (pass{}) && g.shared.expiries[p.number].CompareAndSwap(p.expiryNs, 0) {
		g.shared.returns.Add(1)
		if g.shared.waiting.Load() > clockNs(unix.CLOCK_MONOTONIC) {
			g.futex(futexWake, 1, nil)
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
