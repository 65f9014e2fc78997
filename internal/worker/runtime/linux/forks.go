package linux

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
)

// locateForksEvery is how soon a worker notices that its sandboxes have come under another pids cgroup.
const locateForksEvery = time.Second

// forkRefusals counts the processes and threads that a pids cgroup, such as a pod's, has refused to an
// enclosure. The kernel does not say whose they were. A sandbox's own limit is an rlimit, and is not counted.
type forkRefusals struct {
	spawner int // its pid

	mu      sync.Mutex
	cgroups string   // the spawner's, as /proc last gave them
	dir     string   // its pids cgroup, if it has one
	events  *os.File // the nearest pids.events at or above dir, or nil
	seen    int64    // the count in that file, as last read
	total   int64    // in all such files, less the refusals that helpers have reported
}

func (f *forkRefusals) watch(ctx context.Context) {
	for ctxtime.Sleep(ctx, locateForksEvery) {
		f.locate()
	}
}

func (f *forkRefusals) close() { f.events.Close() }

// locate leaves things as they are if it cannot look. The next call tries again.
func (f *forkRefusals) locate() {
	cgroups, err := os.ReadFile(fmt.Sprint("/proc/", f.spawner, "/cgroup"))
	if err != nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if string(cgroups) != f.cgroups {
		dir, err := cgroupDir(string(cgroups), "pids")
		if errors.Is(err, unix.EMFILE) {
			return
		}
		f.cgroups, f.dir = string(cgroups), dir
	}
	path := nearestPidsEvents(f.dir)
	if path == "" || f.events != nil && f.events.Name() == path {
		return
	}
	if events, err := os.Open(path); err == nil {
		f.readLocked()
		f.events.Close()
		f.events, f.seen = events, 0
	}
}

// nearestPidsEvents looks upwards, since under v2 a cgroup has the file only if its parent has enabled it.
func nearestPidsEvents(dir string) string {
	for ; dir != "" && unix.Access(dir+"/cgroup.procs", unix.F_OK) == nil; dir = filepath.Dir(dir) {
		if path := dir + "/pids.events"; unix.Access(path, unix.F_OK) == nil {
			return path
		}
	}
	return ""
}

func (f *forkRefusals) readLocked() {
	if f.events == nil {
		return
	}
	var text [64]byte
	size, _ := f.events.ReadAt(text[:], 0) // it is shorter, or empty if its cgroup has gone
	var count int64
	if _, err := fmt.Sscanf(string(text[:size]), "max %d", &count); err == nil {
		f.total, f.seen = f.total+count-f.seen, count
	}
}

// refused counts the refusals that may have been a program's.
func (f *forkRefusals) refused() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.readLocked()
	return f.total
}

// anySince reports whether refused has grown. A helper's refusal is counted before it is excused, so this
// waits a little before it says yes.
func (f *forkRefusals) anySince(before int64) bool {
	const hearingTime, looks = time.Second, 50
	for range looks {
		if f.refused() <= before {
			return false
		}
		time.Sleep(hearingTime / looks)
	}
	return true
}

// excuse takes a helper's own refusal off the count, if that is what err is. It has harmed no program.
func (f *forkRefusals) excuse(err error) {
	failed, _ := errors.AsType[*failure](err)
	if failed == nil || failed.own || failed.errno != unix.EAGAIN {
		return
	}
	f.locate()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.readLocked()
	if f.total > 0 {
		f.total--
	}
}
