// SPDX-License-Identifier: MIT OR GPL-2.0-only

package tracing

import (
	"fmt"
	"math/bits"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A worker enters a sandbox that is asleep in the host's map of sleepers. When one of its threads becomes runnable, the kernel
// removes the entry and writes a record to that worker's ring buffer. So each sleep causes at most one record.

// maxRings is more than the workers of a host.
const maxRings = 1 << 14

// A wakeupRecord is what a ring holds. Documentation/bpf/ringbuf.rst of Linux describes the header, which the kernel writes.
type wakeupRecord struct {
	length, _ uint32
	atNs      int64
	key       Key
}

const recordBytes = int(unsafe.Sizeof(wakeupRecord{}))

// reportWakeup runs as sched_wakeup(task) and as sched_process_exec(task). The second is for a process that has only just
// taken its sandbox's uid. sleepers has the key of each one's ring.
func reportWakeup(kernel layout, sandboxes Sandboxes, sleepers, rings int) *program {
	const task, atNs, ringKey = 0, keyNumber - 8, keyNumber - 16
	p := newProgram(kernel)
	p.argument(task)
	p.readUID()
	p.endIf(unix.BPF_JLT, sandboxes.FirstUID)
	p.keepKeyOf(sandboxes, func() { p.argument(task) })
	p.find(sleepers, keyNumber)
	p.emit(load|unix.BPF_DW, value, value, 0, 0)
	p.keep(ringKey)
	p.callOnMap(helperDelete, sleepers, keyNumber)
	p.endIf(unix.BPF_JEQ, uint32(1<<32-uint64(unix.ENOENT))) // another CPU reports it
	p.call(helperMonotonicNs)
	p.keep(atNs)
	p.find(rings, ringKey)
	p.emit(move, first, value, 0, 0)
	p.pointAt(second, atNs)
	p.emit(set, third, 0, 0, int64(recordBytes-unix.BPF_RINGBUF_HDR_SZ))
	p.emit(set, fourth, 0, 0, 0)
	p.call(helperRingOutput)
	return p.end()
}

func newRing(bytes int) (int, error) {
	return bpf(unix.BPF_MAP_CREATE, &mapAttributes{kind: unix.BPF_MAP_TYPE_RINGBUF, entries: uint32(bytes)})
}

func newMapOfRings() (int, error) {
	example, err := newRing(os.Getpagesize())
	if err != nil {
		return -1, err
	}
	defer unix.Close(example)
	const descriptorBytes = 4
	return bpf(unix.BPF_MAP_CREATE, &mapAttributes{unix.BPF_MAP_TYPE_HASH_OF_MAPS, keyBytes, descriptorBytes, maxRings, unix.BPF_F_NO_PREALLOC, uint32(example)})
}

// Wakeups tells one worker when its sleeping sandboxes wake.
type Wakeups struct {
	host    *hostTracer
	ringKey Key
	ring    *os.File
	done    chan struct{}

	mu sync.Mutex
	// The ring's mappings: a page with the reader's position, and one with the kernel's. The records follow that, twice over.
	reader, kernel []byte
	sleeps         map[Key]*Sleep
}

// ListenForWakeups takes a number that no other live worker of the host has. A nil Tracer returns nil.
func (t *Tracer) ListenForWakeups(worker, maxSandboxes int) (*Wakeups, error) {
	if t == nil {
		return nil, nil
	}
	page := os.Getpagesize()
	size := max(1<<bits.Len(uint(2*maxSandboxes*recordBytes)), page)
	fd, err := newRing(size)
	if err != nil {
		return nil, fmt.Errorf("make a ring for wake-ups: %w", err)
	}
	_ = unix.SetNonblock(fd, true) // it cannot fail
	w := &Wakeups{host: t.host, ringKey: Key{Number: uint32(worker)}, ring: os.NewFile(uintptr(fd), "wakeups"), sleeps: map[Key]*Sleep{}}
	if w.reader, err = unix.Mmap(fd, 0, page, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err == nil {
		w.kernel, err = unix.Mmap(fd, int64(page), page+2*size, unix.PROT_READ, unix.MAP_SHARED)
	}
	if err == nil {
		err = element(t.host.rings, unix.BPF_MAP_UPDATE_ELEM, w.ringKey, new(uint32(fd)))
	}
	if err != nil {
		_ = w.Close() // the error that matters is the first
		return nil, fmt.Errorf("listen for wake-ups: %w", err)
	}
	w.done = make(chan struct{})
	go w.listen()
	return w, nil
}

func (w *Wakeups) listen() {
	defer close(w.done)
	raw, _ := w.ring.SyscallConn()    // fails only for nil
	_ = raw.Read(func(uintptr) bool { // until it is closed
		w.mu.Lock()
		defer w.mu.Unlock()
		w.readLocked()
		return false
	})
}

// Close is called once every Sleep has ended. The host keeps the ring until the next worker takes its number.
func (w *Wakeups) Close() error {
	if w == nil {
		return nil
	}
	err := w.ring.Close()
	if w.done != nil {
		<-w.done
	}
	_, _ = unix.Munmap(w.reader), unix.Munmap(w.kernel) // either may be nil
	return err
}

// readLocked makes no system call unless there is a record.
func (w *Wakeups) readLocked() {
	read, written := (*atomic.Uint64)(unsafe.Pointer(&w.reader[0])), (*atomic.Uint64)(unsafe.Pointer(&w.kernel[0]))
	records := w.kernel[len(w.reader):]
	for at := read.Load(); at < written.Load(); at = read.Add(uint64(recordBytes)) {
		record := (*wakeupRecord)(unsafe.Pointer(&records[at%uint64(len(records)/2)]))
		if atomic.LoadUint32(&record.length)&unix.BPF_RINGBUF_BUSY_BIT != 0 {
			return
		}
		if s := w.sleeps[record.key]; s != nil {
			delete(w.sleeps, record.key)
			s.wokeAt = time.Now().Add(-sinceNs(record.atNs))
			go s.woke()
		}
	}
}

// A Sleep is a wait for one sandbox's next wake-up.
type Sleep struct {
	wakeups *Wakeups
	key     Key
	woke    func()
	wokeAt  time.Time // guarded by the mutex of wakeups
}

// Await calls woke in a new goroutine when a thread of the sandbox next becomes runnable, or one of its processes calls exec.
// A wake-up that raced with the end of its last Sleep may be reported too. The caller must call End.
func (w *Wakeups) Await(key Key, woke func()) (*Sleep, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.readLocked() // so the ring has room
	if err := element(w.host.sleepers, unix.BPF_MAP_UPDATE_ELEM, key, &w.ringKey); err != nil {
		return nil, err
	}
	w.sleeps[key] = &Sleep{wakeups: w, key: key, woke: woke}
	return w.sleeps[key], nil
}

// WokeAt is zero while the sandbox sleeps. It can tell of a wake-up before woke has been called.
func (s *Sleep) WokeAt() time.Time {
	s.wakeups.mu.Lock()
	defer s.wakeups.mu.Unlock()
	s.wakeups.readLocked()
	return s.wokeAt
}

// End returns what WokeAt does.
func (s *Sleep) End() (wokeAt time.Time) {
	w := s.wakeups
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.readLocked(); w.sleeps[s.key] == s {
		delete(w.sleeps, s.key)
		_ = element[Key](w.host.sleepers, unix.BPF_MAP_DELETE_ELEM, s.key, nil) // it may just have woken
	}
	return s.wokeAt
}
