package server

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Waits is a clock that runs while any read of a disk waits for a fetch. The server keeps it, in memory that it shares with
// the worker, so that it also counts the time for which the worker was stopped.
type Waits struct {
	shared *waitsState

	mu      sync.Mutex // the server's
	waiting int
}

type waitsState struct {
	// While the clock runs, reading is its time less the monotonic clock's, and so negative. began is on the monotonic clock.
	reading, began atomic.Int64
	// fullSince is when the disk's loop device filled with reads that wait, if none has ended since. Otherwise it is 0.
	fullSince atomic.Int64
}

// A loop device takes so many reads at once, and is jammed if they all wait for so long.
const loopReads, jammedAfter = 128, 250 * time.Millisecond

// newWaits also returns the memory, for the server to open. The caller closes that.
func newWaits() (*Waits, *os.File, error) {
	fd, err := unix.MemfdCreate("waits", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, nil, os.NewSyscallError("memfd_create", err)
	}
	memory := os.NewFile(uintptr(fd), "waits")
	if _, err := memory.Write(make([]byte, unsafe.Sizeof(waitsState{}))); err != nil {
		return nil, memory, err
	}
	w, err := openWaits(memory)
	return w, memory, err
}

func openWaits(memory *os.File) (*Waits, error) {
	page, err := unix.Mmap(int(memory.Fd()), 0, int(unsafe.Sizeof(waitsState{})), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	w := &Waits{shared: (*waitsState)(unsafe.Pointer(&page[0]))}
	runtime.AddCleanup(w, func(page []byte) { _ = unix.Munmap(page) }, page) // it is a mapping
	return w, nil
}

func monotonicNs() int64 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // every kernel has it
	return now.Nano()
}

func (w *Waits) count(change int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := monotonicNs()
	if w.waiting == 0 {
		w.shared.began.Store(now)
		w.shared.reading.Add(-now)
	}
	if w.waiting += change; w.waiting == 0 {
		w.shared.reading.Add(now)
	}
	if w.waiting < loopReads {
		now = 0
	}
	w.shared.fullSince.Store(now)
}

func (w *Waits) beganWithin(lately time.Duration) bool {
	defer runtime.KeepAlive(w)
	return time.Duration(monotonicNs()-w.shared.began.Load()) < lately || w.shared.reading.Load() < 0
}

// IsJammed reports whether even a read of what the worker has would now wait.
func (w *Waits) IsJammed() bool {
	if w == nil {
		return false
	}
	defer runtime.KeepAlive(w)
	since := w.shared.fullSince.Load()
	return since != 0 && time.Duration(monotonicNs()-since) > jammedAfter
}

// Waited returns the clock's time, and for how long it has now been running without a break.
func (w *Waits) Waited() (total, unbroken time.Duration) {
	defer runtime.KeepAlive(w)
	reading, began := w.shared.reading.Load(), w.shared.began.Load()
	if reading >= 0 {
		return time.Duration(reading), 0
	}
	now := monotonicNs()
	return time.Duration(reading + now), time.Duration(now - began)
}
