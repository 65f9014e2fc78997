package linux

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// A cgroup counts its processes that were killed for want of memory, whether it was the cgroup's own limit
// that was met, or the host's, or that of a cgroup above, such as a pod's. Only the first is the sandbox's doing.
// So the kills are compared with the times that the cgroup itself ran out. That misses a kill by the host in a sandbox that
// has also met its own limit, so the kernel's log is read too.

var errHostOutOfMemory = errors.New("its host ran out of memory, and killed one of its processes")

// ownMemoryKills fails if any kill was the host's, or if that cannot be known. It counts from the sandbox's
// start, because a cgroup that has had a kill is replaced.
func (b *slot) ownMemoryKills(log *oomLog) (kills int64, err error) {
	if b.cgroups == nil {
		return 0, nil
	}
	var byHost bool
	err = retryWhile(unix.EMFILE, func() (err error) {
		kills, err = b.cgroups.outOfMemoryKills()
		if kills > 0 {
			byHost, err = b.hostMadeAny(kills)
		}
		return err
	})
	if kills > 0 && (log.takeKill(int64(b.uid)) || log.takeKill(b.firstID)) {
		byHost = true
	}
	if byHost && err == nil {
		err = errHostOutOfMemory
	}
	return kills, err
}

func (b *slot) hostMadeAny(kills int64) (bool, error) {
	if b.cgroups.v2 {
		own, err := readNumber(b.cgroups.memoryDir()+"/memory.events", "\noom ")
		return kills > own, err
	}
	// Processes that run out at the same moment raise one alarm, so more kills than alarms prove nothing alone.
	own, above := b.alarms.counts()
	return own <= 0 || above > 0 && kills > own, nil
}

// A memoryAlarm counts the times that a cgroup of v1, or any above it, has run out of memory. It does not
// count the whole host's running out. Under v2, which has a file for this, it is nil.
type memoryAlarm struct {
	eventfd int
	mu      sync.Mutex
	times   int64
}

func newMemoryAlarm(c *cgroups) (*memoryAlarm, error) {
	if c.v2 {
		return nil, nil
	}
	path := c.memoryDir() + "/memory.oom_control"
	control, err := openRaw(path, unix.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer unix.Close(control)
	eventfd, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	if err := writeValue(c.memoryDir()+"/cgroup.event_control", fmt.Sprint(eventfd, control)); err != nil {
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

// memoryAlarms are a slot's and its dock's. The dock has no limit, so it hears only of the cgroups above.
type memoryAlarms struct {
	slot, dock *memoryAlarm
	dockBefore int64 // the dock's count when the slot's alarm was made
}

func (a *memoryAlarms) watch(slot *cgroups) (err error) {
	if a.slot != nil || a.dock == nil {
		return nil
	}
	a.slot, err = newMemoryAlarm(slot)
	a.dockBefore = a.dock.count()
	return err
}

func (a *memoryAlarms) stop() {
	a.slot.close()
	a.slot = nil
}

// counts returns how often the slot has met its own limit, and how often a cgroup above has.
func (a *memoryAlarms) counts() (own, above int64) {
	all := a.slot.count()
	above = a.dock.count() - a.dockBefore
	return all - above, above
}

// sumMemoryStat adds up lines of memory.stat, each with its sign.
func (c *cgroups) sumMemoryStat(signs map[string]int64) (bytes int64) {
	stat, _ := readAll(c.memoryDir() + "/memory.stat")
	for line := range strings.Lines(string(stat)) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), " ")
		size, _ := strconv.ParseInt(value, 10, 64)
		bytes += signs[name] * size
	}
	return bytes
}
