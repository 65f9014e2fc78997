package cgroup

import (
	"encoding/binary"
	"fmt"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
)

// A memoryAlarm counts the times that a cgroup of v1, or any above it, has run out of memory. It does not
// count the whole host's running out.
type memoryAlarm struct {
	eventfd int
	mu      sync.Mutex
	times   int64
}

func newMemoryAlarm(c *Group) (*memoryAlarm, error) {
	path := c.MemoryDir() + "/memory.oom_control"
	control, err := kernel.OpenRaw(path, unix.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer unix.Close(control)
	eventfd, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	if err := kernel.WriteValue(c.MemoryDir()+"/cgroup.event_control", fmt.Sprint(eventfd, control)); err != nil {
		unix.Close(eventfd)
		return nil, err
	}
	return &memoryAlarm{eventfd: eventfd}, nil
}

func (a *memoryAlarm) count() int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	var more [8]byte
	if _, err := unix.Read(a.eventfd, more[:]); err == nil { // it fails if there have been no more
		a.times += int64(binary.NativeEndian.Uint64(more[:]))
	}
	return a.times
}

func (a *memoryAlarm) close() {
	if a != nil {
		unix.Close(a.eventfd)
	}
}
