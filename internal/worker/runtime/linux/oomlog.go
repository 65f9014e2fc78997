package linux

import (
	"fmt"
	"io"
	"regexp"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

// hostKill matches the kernel's record of a kill for the whole host's want of memory. One for a cgroup's begins
// "Memory cgroup out of memory". A process chooses its name, but that comes before the uid.
var hostKill = regexp.MustCompile(`^3,[^;]*;Out of memory[^:]*: Killed process .* UID:(\d+) pgtables:`)

// An oomLog reads the kernel's log, which alone tells those two apart. A nil oomLog has read nothing.
type oomLog struct {
	fd int

	mu      sync.Mutex
	victims map[int64]bool // by uid, or by the first of its range
}

func openOOMLog() (*oomLog, error) {
	fd, err := unix.Open("/dev/kmsg", unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("it cannot read the kernel's log: /dev/kmsg: %w", err)
	}
	_, _ = unix.Seek(fd, 0, io.SeekEnd) // it cannot fail
	return &oomLog{fd: fd, victims: map[int64]bool{}}, nil
}

func (l *oomLog) close() error {
	if l == nil {
		return nil
	}
	return unix.Close(l.fd)
}

// takeKill reports, once, that the host has killed a process of that uid.
func (l *oomLog) takeKill(uid int64) bool {
	if l == nil {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	const maxRecordBytes = 8 << 10
	record := make([]byte, maxRecordBytes)
	for {
		size, err := unix.Read(l.fd, record)
		if err == unix.EPIPE { // some records have been overwritten
			continue
		}
		if size <= 0 {
			break
		}
		if match := hostKill.FindSubmatch(record[:size]); match != nil {
			victim, _ := strconv.ParseInt(string(match[1]), 10, 64)
			if victim >= firstContainerID {
				victim -= victim % idsPerRange
			}
			l.victims[victim] = victim >= firstUID
		}
	}
	killed := l.victims[uid]
	delete(l.victims, uid)
	return killed
}
