package linux

import (
	"errors"
	"os"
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

// hasPagesPinnedByOthers is for a sandbox that has run out of memory. It spoils the cgroup's limits.
func (p *process) hasPagesPinnedByOthers() bool {
	c := p.berth.cgroups
	// What it has sent to a connection stays pinned until the peer reads that, even on its own loopback.
	if p.stillConnected || p.hasNetwork || p.dialled.Load() > 0 || checkVacant(c.memoryDir()) != nil {
		return false
	}
	evict := setting{file: "memory.force_empty", value: 0}
	if c.v2 {
		evict = setting{file: "memory.high", value: 0}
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

// collectSockets has the kernel free the Unix sockets that were only sent through each other. Closing any does that.
func collectSockets() {
	if fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0); err == nil {
		unix.Close(fd)
	}
}

func (c *cgroups) cleanCacheBytes() (bytes int64) {
	signs := map[string]int64{"active_file": 1, "inactive_file": 1, "dirty": -1, "writeback": -1, "file_dirty": -1, "file_writeback": -1}
	stat, _ := os.ReadFile(c.memoryDir() + "/memory.stat")
	for line := range strings.Lines(string(stat)) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), " ")
		size, _ := strconv.ParseInt(value, 10, 64)
		bytes += signs[name] * size
	}
	return bytes
}
