package linux

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"
)

// The kernel keeps some quotas by uid, so no two sandboxes of a kernel may have the same one. The host's IDs are
// shared out in ranges: one for each worker's slots, and one for each slot that has had a container.

const (
	idsPerRange = 1 << 16

	firstUID, firstContainerID = 1 << 30, 1 << 31
	// oldRanges, from firstUID, are left to 0.3.0, whose workers do not lock those of their slots.
	oldRanges = 2048
	// maxClaimsRespected keeps a sandbox that claims every range from stopping the host's workers.
	maxClaimsRespected = 64
)

// An idSpan is so many ranges, from the one that begins with the first ID.
type idSpan struct{ first, ranges int64 }

var (
	slotIDs      = idSpan{firstUID + oldRanges*idsPerRange, (firstContainerID-firstUID)/idsPerRange - oldRanges}
	containerIDs = idSpan{firstContainerID, 1<<15 - 1}
)

// idRanges are one worker's. In both files each byte stands for a range, and is locked by the worker that has it.
type idRanges struct {
	mu    sync.Mutex
	taken map[int64]bool
	// locks is shared by the workers that share /dev/shm, and only they can open it.
	locks *os.File
	// claims is the user namespace, which is the same file in every container that has the same uids.
	// It takes only read locks, and anybody can open it.
	claims *os.File
}

func openIDRanges(hostDir string) (*idRanges, error) {
	locks, err := os.OpenFile(filepath.Join(hostDir, "id-ranges"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	claims, err := os.Open("/proc/self/ns/user")
	if errors.Is(err, os.ErrNotExist) { // the kernel has no user namespaces
		claims, err = os.Open(os.DevNull)
	}
	if err != nil {
		locks.Close()
		return nil, err
	}
	return &idRanges{taken: map[int64]bool{}, locks: locks, claims: claims}, nil
}

func (r *idRanges) close() error { return errors.Join(r.locks.Close(), r.claims.Close()) }

// take returns the first ID of a range, which is this worker's until it ends.
func (r *idRanges) take(span idSpan) (int64, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	start, respected := rand.Int64N(span.ranges), 0
	for i := range span.ranges {
		first := span.first + (start+i)%span.ranges*idsPerRange
		if r.taken[first] || lockRange(r.locks, unix.F_WRLCK, first) != nil {
			continue
		}
		// The claim comes before the look, so of two workers that want one range at least one sees the other.
		_ = lockRange(r.claims, unix.F_RDLCK, first) // without it, only chance keeps containers apart
		if respected == maxClaimsRespected || !r.claimedByOther(first) {
			r.taken[first] = true
			return first, nil
		}
		respected++
		_, _ = lockRange(r.claims, unix.F_UNLCK, first), lockRange(r.locks, unix.F_UNLCK, first)
	}
	return 0, fmt.Errorf("all %d of this host's ranges of user IDs are in use", span.ranges)
}

func (r *idRanges) claimedByOther(first int64) bool {
	lock := rangeLock(unix.F_WRLCK, first)
	return unix.FcntlFlock(r.claims.Fd(), unix.F_OFD_GETLK, lock) == nil && lock.Type != unix.F_UNLCK
}

func lockRange(file *os.File, kind int16, first int64) error {
	return unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, rangeLock(kind, first))
}

// rangeLock numbers the ranges from the first container's, as 0.3.0 does.
func rangeLock(kind int16, first int64) *unix.Flock_t {
	number := uint32(first-firstContainerID) / idsPerRange
	return &unix.Flock_t{Type: kind, Whence: io.SeekStart, Start: int64(number), Len: 1}
}
