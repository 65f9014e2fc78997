package hostlimits

import (
	"fmt"
	"io"
	"regexp"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/hostdir"
)

// hostKill matches the kernel's record of a kill for the whole host's want of memory. One for a cgroup's begins
// "Memory cgroup out of memory". A process chooses its name, but that comes before the uid.
var hostKill = regexp.MustCompile(`^3,[^;]*;Out of memory[^:]*: Killed process .* UID:(\d+) pgtables:`)

// An OOMLog reads the kernel's log, which alone tells those two apart. A nil OOMLog has read nothing.
type OOMLog struct {
	fd int

	mu      sync.Mutex
	victims map[int64]bool // by uid, or by the first of its range
}

func OpenOOMLog() (*OOMLog, error) {
	fd, err := unix.Open("/dev/kmsg", unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("it cannot read the kernel's log: /dev/kmsg: %w", err)
	}
	_, _ = unix.Seek(fd, 0, io.SeekEnd) // it cannot fail
	return NewOOMLog(fd), nil
}

// NewOOMLog takes a descriptor from which each read gives one record, and does not wait.
func NewOOMLog(fd int) *OOMLog { return &OOMLog{fd: fd, victims: map[int64]bool{}} }

func (l *OOMLog) Close() error {
	if l == nil {
		return nil
	}
	return unix.Close(l.fd)
}

// TakeKill reports, once, that the host has killed a process of that uid.
func (l *OOMLog) TakeKill(uid int64) bool {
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
			if victim >= hostdir.FirstContainerID {
				victim -= victim % hostdir.IDsPerRange
			}
			l.victims[victim] = victim >= hostdir.FirstUID
		}
	}
	killed := l.victims[uid]
	delete(l.victims, uid)
	return killed
}
