package hostdir

import (
	"crypto/sha256"
	"encoding/binary"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/admission"
)

// Workers in different containers share no file that they can write. But a kernel has only one debugfs, whose root only
// the host's root user can open. So each worker holds a read lock on a range of that directory, as long as its promises are large.
// The kernel drops it when the worker dies. See journal/bugs/containers-share-memory.md.

// A lock's offset is, from its highest bits: the source of the supply, the group of workers that already count each
// other's promises, the worker's number in that group, and room for the amount.
const (
	sourceBits, groupBits, workerBits, amountBits = 18, 14, 12, 18

	// promiseUnit is how many MiB, or processes, a byte of a lock stands for.
	promiseUnit = 32
)

// Strangers implements admission.Strangers.
type Strangers struct {
	board             int // -1 for a worker without root, on which every call fails, so that it hears of none
	Memory, Processes postedPromise
}

func OpenStrangers(group string, worker int) *Strangers {
	s := &Strangers{board: openDebugfs()}
	for _, p := range []*postedPromise{&s.Memory, &s.Processes} {
		p.board, p.group, p.worker = s.board, HashBits(group, groupBits), int64(worker)%(1<<workerBits)
	}
	return s
}

// openDebugfs attaches it to no directory.
func openDebugfs() int {
	context, err := unix.Fsopen("debugfs", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return -1
	}
	defer unix.Close(context)
	_ = unix.FsconfigCreate(context) // or else the next fails
	mount, err := unix.Fsmount(context, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_RDONLY)
	if err != nil {
		return -1
	}
	defer unix.Close(mount)
	root, _ := unix.Openat(mount, ".", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	return root
}

func HashBits(name string, bits int) int64 {
	sum := sha256.Sum256([]byte(name))
	return int64(binary.BigEndian.Uint64(sum[:]) >> (64 - bits))
}

func (s *Strangers) Close() error {
	s.Memory.withdraw()
	s.Processes.withdraw()
	_ = unix.Close(s.board) // there may be none
	return nil
}

func (s *Strangers) Tell(promised admission.Supplies) {
	s.Memory.post(promised.MemoryMiB)
	s.Processes.post(promised.Processes)
}

func (s *Strangers) Promised() admission.Supplies {
	return admission.Supplies{MemoryMiB: s.Memory.others(), Processes: s.Processes.others()}
}

// A postedPromise is one worker's lock for one supply.
type postedPromise struct {
	board         int
	group, worker int64

	mu     sync.Mutex
	shared bool
	source int64
	units  int64
}

func (p *postedPromise) DrawFrom(source string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if number := HashBits(source, sourceBits); !p.shared || number != p.source {
		p.resize(0)
		p.shared, p.source = true, number
	}
}

func (p *postedPromise) withdraw() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.resize(0)
	p.shared = false
}

func (p *postedPromise) post(amount int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.shared {
		p.resize(min((amount+promiseUnit-1)/promiseUnit, 1<<amountBits))
	}
}

func (p *postedPromise) startOf(group int64) int64 {
	return (p.source<<groupBits + group) << (workerBits + amountBits)
}

func (p *postedPromise) resize(units int64) {
	start := p.startOf(p.group) + p.worker<<amountBits
	lock := unix.Flock_t{Type: unix.F_RDLCK, Start: start, Len: units}
	if units < p.units {
		lock = unix.Flock_t{Type: unix.F_UNLCK, Start: start + units, Len: p.units - units}
	}
	if units != p.units && unix.FcntlFlock(uintptr(p.board), unix.F_OFD_SETLK, &lock) == nil {
		p.units = units
	}
}

// others costs two system calls, and two more for each stranger.
func (p *postedPromise) others() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.shared {
		return 0
	}
	return promiseUnit * (p.lockedIn(p.startOf(0), p.startOf(p.group)) + p.lockedIn(p.startOf(p.group+1), p.startOf(1<<groupBits)))
}

// lockedIn counts the bytes that others have locked. The kernel names any one lock in a range.
func (p *postedPromise) lockedIn(from, to int64) int64 {
	lock := unix.Flock_t{Type: unix.F_WRLCK, Start: from, Len: to - from}
	if from >= to || unix.FcntlFlock(uintptr(p.board), unix.F_OFD_GETLK, &lock) != nil || lock.Type == unix.F_UNLCK || lock.Len == 0 {
		return 0
	}
	return p.lockedIn(from, lock.Start) + lock.Len + p.lockedIn(lock.Start+lock.Len, to)
}
