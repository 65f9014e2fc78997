package linux

import (
	"errors"
	"fmt"
	"math"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// forkRefusals counts the processes and threads that the host has refused to an enclosure: by the limit of a pids
// cgroup, such as a pod's, or by the kernel's own. The kernel does not say whose they were. A sandbox's own limit
// is not counted: see pids.go.
type forkRefusals struct {
	proc    string // where /proc is
	spawner int    // its pid

	mu       sync.Mutex
	cgroups  string                  // the spawner's, as /proc last gave them
	dir      string                  // its pids cgroup, if it has one
	counters map[string]*pidsCounter // by path
	total    int64                   // in all such files, less the refusals that helpers have reported

	loadavg     *os.File // which has the number of the host's threads
	kernelLimit int64    // on that number
	hostThreads int64    // as last read
}

// A pidsCounter is a cgroup's file of events.
type pidsCounter struct {
	file *os.File
	seen int64
}

func (f *forkRefusals) close() {
	f.loadavg.Close()
	f.closeCounters()
}

func (f *forkRefusals) closeCounters() {
	for _, counter := range f.counters {
		counter.file.Close()
	}
}

// locate leaves things as they are if it cannot look. The next call tries again.
func (f *forkRefusals) locate() {
	cgroups, err := os.ReadFile(fmt.Sprint(f.proc, "/", f.spawner, "/cgroup"))
	if err != nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.locateKernelLimitLocked()
	if string(cgroups) != f.cgroups {
		dir, err := cgroupDir(string(cgroups), "pids")
		if errors.Is(err, unix.EMFILE) {
			return
		}
		f.cgroups, f.dir = string(cgroups), dir
	}
	f.readLocked()
	counters := map[string]*pidsCounter{}
	for _, path := range pidsEventFiles(f.dir) {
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

func (f *forkRefusals) locateKernelLimitLocked() {
	threads, threadsErr := readNumber(f.proc+"/sys/kernel/threads-max", "")
	pids, pidsErr := readNumber(f.proc+"/sys/kernel/pid_max", "")
	if threadsErr == nil && pidsErr == nil {
		f.kernelLimit = min(threads, pids)
	}
	if f.loadavg == nil {
		f.loadavg, _ = os.Open(f.proc + "/loadavg")
	}
}

// pidsEventFiles returns the files that count the refusals to a cgroup's processes, each of them once. Under v2 since
// Linux 6.11, the cgroup whose limit was met counts it, in pids.events.local. Otherwise the process's own does,
// or under v2 the nearest one whose parent has enabled the controller.
func pidsEventFiles(dir string) (paths []string) {
	for _, dir := range withAncestors(dir) {
		switch {
		case exists(dir + "/pids.events.local"):
			paths = append(paths, dir+"/pids.events.local")
		case exists(dir + "/pids.events"):
			return []string{dir + "/pids.events"}
		}
	}
	return paths
}

// limit is the most processes that the enclosure's cgroups allow, and which of them says so. The kernel's own limit is too low to be
// promised on a host with tens of thousands of sandboxes. So that only closes the worker, once the host has come near it.
func (f *forkRefusals) limit() (processes int64, cgroup string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	processes, cgroup = lowestLimit(f.dir, "pids.max")
	if f.roomOnHostLocked() < 2*f.marginLocked() {
		return 0, cgroup
	}
	return processes, cgroup
}

// hostLimit is the kernel's, or 0 if that is unknown.
func (f *forkRefusals) hostLimit() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.kernelLimit
}

// marginLocked is the most that one sandbox of the default shape can take.
func (f *forkRefusals) marginLocked() int64 {
	return defaultProcesses(math.MaxInt64, 1, f.kernelLimit) + helperProcesses
}

func (f *forkRefusals) roomOnHostLocked() int64 {
	if f.kernelLimit == 0 {
		return math.MaxInt64
	}
	return f.kernelLimit - f.hostThreads
}

func (f *forkRefusals) readLocked() {
	for _, counter := range f.counters {
		var count int64
		if scanAfter(counter.file, "max ", &count) {
			f.total, counter.seen = f.total+count-counter.seen, count
		}
	}
	// The kernel does not count refusals at its own limit, and the processes of a sandbox that met it may have
	// ended since. So whenever the host is seen to be within one sandbox of it, that counts as a refusal.
	if scanAfter(f.loadavg, "/", &f.hostThreads) && f.roomOnHostLocked() < f.marginLocked() {
		f.total++
	}
}

// scanAfter reads the number that follows a label in a small file. It reports false if there is none, as when a cgroup has gone.
func scanAfter(file *os.File, label string, number *int64) bool {
	var text [64]byte
	size, _ := file.ReadAt(text[:], 0)
	_, rest, _ := strings.Cut(string(text[:size]), label)
	_, err := fmt.Sscan(rest, number)
	return err == nil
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
