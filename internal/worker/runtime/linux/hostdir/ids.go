package hostdir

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
	IDsPerRange = 1 << 16

	FirstUID, FirstContainerID = 1 << 30, 1 << 31
	// maxClaimsRespected keeps a sandbox that claims every range from stopping the host's workers.
	maxClaimsRespected = 64
)

// An IDSpan is so many ranges, from the one that begins with the first ID.
type IDSpan struct{ First, Ranges int64 }

var (
	SlotIDs      = IDSpan{FirstUID, (FirstContainerID - FirstUID) / IDsPerRange}
	ContainerIDs = IDSpan{FirstContainerID, 1<<15 - 1}
)

// IDRanges are one worker's. In both files each byte stands for a range, and is locked by the worker that has it.
type IDRanges struct {
	mu    sync.Mutex
	taken map[int64]bool
	// locks is shared by the workers that share /dev/shm, and only they can open it.
	locks *os.File
	// Claims is the user namespace, which is the same file in every container that has the same uids.
	// It takes only read locks, and anybody can open it.
	Claims *os.File
}

func OpenIDRanges(hostDir string) (*IDRanges, error) {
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
	return &IDRanges{taken: map[int64]bool{}, locks: locks, Claims: claims}, nil
}

func (r *IDRanges) Close() error { return errors.Join(r.locks.Close(), r.Claims.Close()) }

// Take returns the first ID of a range, which is this worker's until it ends.
func (r *IDRanges) Take(span IDSpan) (int64, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	start, respected := rand.Int64N(span.Ranges), 0
	for i := range span.Ranges {
		first := span.First + (start+i)%span.Ranges*IDsPerRange
		if r.taken[first] || lockRange(r.locks, unix.F_WRLCK, first) != nil {
			continue
		}
		// The claim comes before the look, so of two workers that want one range at least one sees the other.
		_ = lockRange(r.Claims, unix.F_RDLCK, first) // without it, only chance keeps containers apart
		if respected == maxClaimsRespected || !r.claimedByOther(first) {
			r.taken[first] = true
			return first, nil
		}
		respected++
		_, _ = lockRange(r.Claims, unix.F_UNLCK, first), lockRange(r.locks, unix.F_UNLCK, first)
	}
	return 0, fmt.Errorf("all %d of this host's ranges of user IDs are in use", span.Ranges)
}

func (r *IDRanges) claimedByOther(first int64) bool {
	lock := rangeLock(unix.F_WRLCK, first)
	return unix.FcntlFlock(r.Claims.Fd(), unix.F_OFD_GETLK, lock) == nil && lock.Type != unix.F_UNLCK
}

func lockRange(file *os.File, kind int16, first int64) error {
	return unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, rangeLock(kind, first))
}

// rangeLock numbers the ranges from the first container's, as every release must that shares a host.
func rangeLock(kind int16, first int64) *unix.Flock_t {
	number := uint32(first-FirstContainerID) / IDsPerRange
	return &unix.Flock_t{Type: kind, Whence: io.SeekStart, Start: int64(number), Len: 1}
}
