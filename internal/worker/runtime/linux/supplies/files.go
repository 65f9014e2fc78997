package supplies

import (
	"fmt"
	"math"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/egress"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/hostdir"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/hostlimits"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/pool"
)

// ReservedFiles are the descriptors that sandboxes must leave for the rest of a worker.
const ReservedFiles = 512

// filesPerCall is about the most that a command, a file call or a connection into a sandbox holds.
const filesPerCall = 4

// FilesPerDisk are its file, its loop device, its root, and two in /sys.
const FilesPerDisk = 5

const filesPerContainer = FilesPerDisk + pool.FilesPerBase + 1

// Files are the descriptors that the slots leave. What is not shared out below is for starts, results and the lease.
type Files int64

func (f Files) Calls() int64       { return int64(f) / 3 / filesPerCall }
func (f Files) sandboxes() int64   { return int64(f)/2 - ReservedFiles/4 }
func (f Files) Views() int         { return int(f) / 16 }
func (f Files) UnusedDisks() int64 { return int64(f) / 12 / (FilesPerDisk + pool.FilesPerBase) } // and as many bases

// Connections is the part of the sandboxes' share that they borrow as they connect: all that a full worker leaves, or else a quarter.
func (f Files) Connections(maxLive int) int64 {
	return max(f.sandboxes()-int64(maxLive)*(filesPerContainer+egress.OwnDescriptors), f.sandboxes()/4)
}

// PrepareForSlots checks the limit on descriptors, and grows their table now: a process with
// threads stalls for milliseconds each time that it doubles. It returns how many the slots leave.
func PrepareForSlots(maxLive int) (Files, error) {
	if maxLive < 1 || maxLive > hostdir.UIDsPerDock {
		return 0, fmt.Errorf("slots must be between 1 and %d", hostdir.UIDsPerDock)
	}
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return 0, err
	}
	needed := maxLive + pool.SlotsFor(maxLive) + ReservedFiles // a channel for each sandbox, and an alarm or a peak for each slot
	if limit.Cur < uint64(needed) {
		return 0, fmt.Errorf("%d slots need %d open files, and the limit is %d: raise ulimit -n", maxLive, needed, limit.Cur)
	}
	if fd, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, needed-1); err == nil {
		unix.Close(fd)
	}
	return Files(min(limit.Cur, math.MaxInt32)) - Files(needed) + ReservedFiles, nil
}

// DefaultSlots is for each of so many workers on this host. It is enough that idle sandboxes run out of CPU or memory first.
func DefaultSlots(workers, least int) int {
	const slotsPerCore, filesPerSlot = 16, 32
	var files unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &files) // it cannot fail
	return max(least, min(int(hostlimits.CPUMillis())*slotsPerCore/1000/workers, int(min(files.Cur, math.MaxInt32))/filesPerSlot))
}
