package linux

import (
	"errors"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// A cached page of a shared root is charged to the sandbox that read it first. Any other can keep the kernel from
// evicting it, with splice, and the first then runs out of memory within its limit. What a sandbox has
// pinned itself comes free when it dies, so pages that stay after that are pinned by another.

var errPinnedByOthers = errors.New("another sandbox pinned cached pages that counted against its memory")

const (
	// Less than this fraction of a sandbox's memory is left to explain its end.
	pinnedFraction = 8
	// The kernel takes a moment to close what the dead had open.
	evictionTries, evictionPause = 10, 100 * time.Millisecond
)

// loseIfCommandWasStarved is for a command that has run out of memory. It can tell only if that has left nothing in the sandbox
// that could pin a page: no process, no other call with its pipes, and no connection.
func (p *process) loseIfCommandWasStarved() error {
	isEmpty := func() bool { return p.visits.Load() == 1 && checkVacant(p.berth.cgroups.memoryDir()) == nil }
	s := &p.standing
	s.mu.Lock()
	wasEmpty := !s.settled && p.berth.cgroups != nil && isEmpty()
	s.mu.Unlock()
	if !wasEmpty || p.mayHaveConnections() {
		return nil
	}
	s.mu.Lock() // which also keeps the next command from starting
	defer s.mu.Unlock()
	if !s.settled && p.hasPagesPinnedByOthers() && isEmpty() {
		p.logLoss(errPinnedByOthers)
		p.loseLocked(errPinnedByOthers)
	}
	return s.lost
}

func (p *process) mayHaveConnections() bool {
	v, err := p.visit(p.live)
	if err != nil {
		return true
	}
	defer v.end()
	q := newRequest()
	q.number(visitAskForConnections)
	v.ask(q)
	answer, err := v.next()
	return err != nil || answer.value != 0
}

// hasPagesPinnedByOthers is for a sandbox that has run out of memory, and has no connection on its loopback.
// What it has sent to a connection stays pinned until the peer reads that.
func (p *process) hasPagesPinnedByOthers() bool {
	c := p.berth.cgroups
	if p.hasNetwork || p.dialled.Load() > 0 || checkVacant(c.memoryDir()) != nil {
		return false
	}
	evict := setting{file: "memory.force_empty", value: 0}
	if c.v2 {
		evict = setting{file: "memory.high", value: 0}
		defer p.restoreHighMark()
	}
	for try := 0; c.cleanCacheBytes() > p.memoryBytes/pinnedFraction; try++ {
		if try == evictionTries {
			return true
		}
		if try > 0 {
			collectSockets()
			time.Sleep(evictionPause)
		}
		if apply(c.memoryDir(), evict) != nil {
			return false
		}
	}
	return false
}

// restoreHighMark loses a sandbox whose next command would otherwise be throttled. The caller holds its standing's lock.
func (p *process) restoreHighMark() {
	if err := apply(p.berth.cgroups.memoryDir(), setting{file: "memory.high", value: "max"}); err != nil {
		p.logLoss(err)
		p.loseLocked(err)
	}
}

// collectSockets has the kernel free the Unix sockets that were only sent through each other. Closing any does that.
func collectSockets() {
	if fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0); err == nil {
		unix.Close(fd)
	}
}

func (c *cgroups) cleanCacheBytes() (bytes int64) {
	signs := map[string]int64{"active_file": 1, "inactive_file": 1, "dirty": -1, "writeback": -1, "file_dirty": -1, "file_writeback": -1}
	stat, _ := readAll(c.memoryDir() + "/memory.stat")
	for line := range strings.Lines(string(stat)) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), " ")
		size, _ := strconv.ParseInt(value, 10, 64)
		bytes += signs[name] * size
	}
	return bytes
}
