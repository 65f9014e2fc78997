package rootfs

import (
	"errors"
	"fmt"
	"hash/maphash"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// The kernel reports no lookup that fails, so nothing shows that a program has missed a file which the host removed from its root.
// A program that fails is therefore lost if anything has been removed from its named root since its sandbox began.
// Only a failure looks. See journal/bugs/root-loses-a-file-unseen.md.

const (
	// A root with more directories than this is looked at again only once inotify has said that one has changed.
	fewDirectories = 64
	listingEvents  = unix.IN_CREATE | unix.IN_DELETE | unix.IN_MOVE | unix.IN_ONLYDIR
)

var errRemoved = errors.New("it failed after the host had removed something from its root")

// removals finds when a name last left any directory of a root.
type removals struct {
	dir  string
	seed maphash.Seed

	mu       sync.Mutex
	top      listing
	lookedAt time.Time
	latestNs int64
	count    int      // of directories, at the last look
	inotify  *os.File // nil unless it watches them all
}

// A listing is a directory as it was at the last look.
type listing struct {
	changedNs int64
	names     []uint64 // their hashes, in order
	children  map[string]*listing
}

// CheckRemovals is for a program that has failed.
func (w *Watch) CheckRemovals() error {
	if w.Root == nil || w.Root.removals == nil {
		return nil
	}
	switch latestNs, err := w.Root.removals.latest(); {
	case err != nil:
		return fmt.Errorf("its worker cannot tell whether its root has changed: %w", err)
	case latestNs >= w.BeganNs:
		return errRemoved
	}
	return nil
}

// latest looks unless a look has begun since the call, so those who wait together share one.
func (r *removals) latest() (ns int64, err error) {
	asked := time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.lookedAt.After(asked) || r.isUnchanged() {
		return r.latestNs, nil
	}
	r.stopWatching()
	if r.count > fewDirectories {
		if fd, err := unix.InotifyInit1(unix.IN_CLOEXEC); err == nil { // without one, each failure looks
			r.inotify = os.NewFile(uintptr(fd), "inotify")
		}
	}
	began := time.Now()
	r.count = 0
	if err := r.look("", &r.top); err != nil {
		r.stopWatching()
		return 0, err
	}
	r.lookedAt = began
	return r.latestNs, nil
}

func (r *removals) isUnchanged() bool {
	if r.inotify == nil {
		return false
	}
	queued, err := unix.IoctlGetInt(int(r.inotify.Fd()), unix.TIOCINQ) // FIONREAD
	return queued == 0 && err == nil
}

func (r *removals) stopWatching() {
	if r.inotify != nil {
		go r.inotify.Close() // which waits for the kernel's other CPUs
		r.inotify = nil
	}
}

// look takes a directory's path inside the root.
func (r *removals) look(at string, l *listing) error {
	path := r.dir + at + "/"
	if r.count++; r.inotify != nil {
		if _, err := unix.InotifyAddWatch(int(r.inotify.Fd()), path, listingEvents); err != nil && !isOutOfReach(err) {
			r.stopWatching()
		}
	}
	var status unix.Stat_t
	err := unix.Stat(path, &status)
	if err == nil && (status.Ctim.Nano() != l.changedNs || time.Since(time.Unix(0, l.changedNs)) < time.Second) { // two changes in one tick have one time
		err = r.list(at, l, status.Ctim.Nano())
	}
	if isOutOfReach(err) { // its parent shows that
		return nil
	}
	for name, child := range l.children {
		if err == nil {
			err = r.look(at+"/"+name, child)
		}
	}
	return err
}

func isOutOfReach(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) || errors.Is(err, fs.ErrPermission)
}

// list counts a change as a removal unless it has only added names. One that leaves the same names may have added one and taken it away.
func (r *removals) list(at string, l *listing, changedNs int64) error {
	entries, err := os.ReadDir(r.dir + at + "/")
	if err != nil {
		return err
	}
	now := listing{changedNs: changedNs, children: map[string]*listing{}}
	for _, entry := range entries {
		name := entry.Name()
		now.names = append(now.names, maphash.String(r.seed, name))
		if entry.IsDir() && !slices.Contains(ownDirectories, at+"/"+name) {
			if now.children[name] = l.children[name]; now.children[name] == nil {
				now.children[name] = &listing{}
			}
		}
	}
	slices.Sort(now.names)
	hasLostAny := slices.ContainsFunc(l.names, func(name uint64) bool {
		_, found := slices.BinarySearch(now.names, name)
		return !found
	})
	isNew := l.changedNs == 0 && !r.lookedAt.IsZero()
	hasOnlyGrown := l.changedNs != 0 && !hasLostAny && (len(now.names) > len(l.names) || changedNs == l.changedNs)
	if !isNew && !hasOnlyGrown && changedNs <= time.Now().UnixNano() { // a time in the future is from a clock that was wrong
		r.latestNs = max(r.latestNs, changedNs)
	}
	*l = now
	return nil
}
