package hostlimits

import (
	"errors"
	"fmt"
	"math"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
)

// ForkRefusals counts the processes and threads that the host has refused to an enclosure: by the limit of a pids
// cgroup, such as a pod's, or by the kernel's own. The kernel does not say whose they were. A sandbox's own limit
// is not counted: see pool.Slot.CheckForks.
type ForkRefusals struct {
	Proc    string // where /proc is
	Spawner int    // its pid

	mu       sync.Mutex
	cgroups  string                  // the spawner's, as /proc last gave them
	dirs     []string                // its pids cgroup, if it has one, and those above
	counters map[string]*pidsCounter // by path
	total    int64                   // in all such files, less the refusals that helpers have reported

	loadavg            *os.File // which has the number of the host's threads
	threadsMax, pidMax *os.File
	kernelLimit        int64 // on that number
	hostThreads        int64 // as last read
}

// A pidsCounter is a cgroup's file of events.
type pidsCounter struct {
	file *os.File
	seen int64
}

func (f *ForkRefusals) Close() {
	f.loadavg.Close()
	f.threadsMax.Close()
	f.pidMax.Close()
	f.closeCounters()
}

func (f *ForkRefusals) closeCounters() {
	for _, counter := range f.counters {
		counter.file.Close()
	}
}

// Locate leaves things as they are if it cannot look. The next call tries again.
func (f *ForkRefusals) Locate() {
	cgroups, err := kernel.ReadAll(fmt.Sprint(f.Proc, "/", f.Spawner, "/cgroup"))
	if err != nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.locateKernelLimitLocked()
	if string(cgroups) != f.cgroups {
		dir, err := cgroup.DirOf(string(cgroups), "pids")
		if errors.Is(err, unix.EMFILE) {
			return
		}
		f.cgroups, f.dirs = string(cgroups), cgroup.WithAncestors(dir)
	}
	f.readLocked()
	counters := map[string]*pidsCounter{}
	for _, path := range pidsEventFiles(f.dirs) {
		if known := f.counters[path]; known != nil {
			counters[path] = known
			delete(f.counters, path)
		} else if file, err := os.Open(path); err == nil {
			counters[path] = &pidsCounter{file: file}
		}
	}
	f.closeCounters() // of cgroups that the spawner has left
	f.counters = counters
}

func (f *ForkRefusals) locateKernelLimitLocked() {
	keepOpen := func(file **os.File, name string) {
		if *file == nil {
			*file, _ = os.Open(f.Proc + name) // the next call tries again
		}
	}
	keepOpen(&f.threadsMax, "/sys/kernel/threads-max")
	keepOpen(&f.pidMax, "/sys/kernel/pid_max")
	keepOpen(&f.loadavg, "/loadavg")
	var threads, pids int64
	if kernel.ScanAfter(f.threadsMax, "", &threads) && kernel.ScanAfter(f.pidMax, "", &pids) {
		f.kernelLimit = min(threads, pids)
	}
}

// pidsEventFiles returns the files that count the refusals to a cgroup's processes, each of them once. Under v2 since
// Linux 6.11, the cgroup whose limit was met counts it, in pids.events.local. Otherwise the process's own does,
// or under v2 the nearest one whose parent has enabled the controller.
func pidsEventFiles(dirs []string) (paths []string) {
	for _, dir := range dirs {
		switch {
		case kernel.Exists(dir + "/pids.events.local"):
			paths = append(paths, dir+"/pids.events.local")
		case kernel.Exists(dir + "/pids.events"):
			return []string{dir + "/pids.events"}
		}
	}
	return paths
}

// Limit is the most processes that the enclosure's cgroups allow, and which of them says so. The kernel's own limit is too low to be
// promised on a host with tens of thousands of sandboxes. So that only closes the worker, once the host has come near it.
func (f *ForkRefusals) Limit() (processes int64, dir string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	processes, dir = cgroup.LowestLimit(f.dirs, "pids.max")
	if f.roomOnHostLocked() < 2*f.marginLocked() {
		return 0, dir
	}
	return processes, dir
}

// HostLimit is the kernel's, or 0 if that is unknown.
func (f *ForkRefusals) HostLimit() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.kernelLimit
}

// marginLocked is the most that one sandbox of the default shape can take.
func (f *ForkRefusals) marginLocked() int64 {
	return DefaultProcesses(math.MaxInt64, 1, f.kernelLimit) + HelperProcesses
}

func (f *ForkRefusals) roomOnHostLocked() int64 {
	if f.kernelLimit == 0 {
		return math.MaxInt64
	}
	return f.kernelLimit - f.hostThreads
}

func (f *ForkRefusals) readLocked() {
	for _, counter := range f.counters {
		var count int64
		if kernel.ScanAfter(counter.file, "max ", &count) {
			f.total, counter.seen = f.total+count-counter.seen, count
		}
	}
	// The kernel does not count refusals at its own limit, and the processes of a sandbox that met it may have
	// ended since. So whenever the host is seen to be within one sandbox of it, that counts as a refusal.
	if kernel.ScanAfter(f.loadavg, "/", &f.hostThreads) && f.roomOnHostLocked() < f.marginLocked() {
		f.total++
	}
}

// Refused counts the refusals that may have been a program's.
func (f *ForkRefusals) Refused() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.readLocked()
	return f.total
}

// AnySince reports whether refused has grown. A helper's refusal is counted before it is excused, so this
// waits a little before it says yes.
func (f *ForkRefusals) AnySince(before int64) bool {
	const hearingTime, looks = time.Second, 50
	for range looks {
		if f.Refused() <= before {
			return false
		}
		time.Sleep(hearingTime / looks)
	}
	return true
}

// Excuse takes a helper's own refusal off the count, if that is what err is. It has harmed no program.
func (f *ForkRefusals) Excuse(err error) {
	failed, _ := errors.AsType[*wire.Failure](err)
	if failed == nil || failed.Own || failed.Errno != unix.EAGAIN {
		return
	}
	f.Locate()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.readLocked()
	if f.total > 0 {
		f.total--
	}
}
