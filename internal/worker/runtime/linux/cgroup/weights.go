package cgroup

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	goruntime "runtime"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/process/autogroup"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
)

// A host that is short of CPU divides it among three cgroups: all its workers, all its spawners and inits, and all its
// sandboxes. Their weights are bounded. So no number of starts, exits or spinning programs takes the CPU that renewals
// need, and no number of workers takes that of the host's own daemons and kernel threads, which carry those renewals.
// Holders and anchors have real-time priority where that is allowed, and under v1 are outside all three. See journal/host-cpu-shares.md.

// Weights are the usual ones of those three cgroups and of one worker's sandboxes, and the highest that there is.
type Weights struct {
	File                        string
	workers, helpers, Sandboxes int
	Own, Highest                int
}

const defaultShares, mostShares = 1024, 1 << 18

// Shares sets the weights of those three cgroups, for one worker.
type Shares struct{ worker *Group }

// Shares is for a worker's Group.
func (c *Group) Shares() Shares { return Shares{c} }

// Weights returns those that suit the host now.
func (s Shares) Weights() Weights { return s.worker.Version.weights(s) }

// HelperEntrances returns the files by which a helper joins the helpers' cgroup, and by which it goes back to the inherited one.
// The second is empty unless it must go back for real-time priority, which under v1 no cgroup of ours allows.
func (s Shares) HelperEntrances() (helpers, inherited string) {
	if s.worker.Version == V2 {
		return filepath.Join(s.inheritedCPUDir(), HelpersCgroup, "cgroup.procs"), ""
	}
	return filepath.Join(s.inheritedCPUDir(), HelpersCgroup, "tasks"), filepath.Join(s.inheritedCPUDir(), "tasks")
}

// sharedCPUs returns how many CPUs the three cgroups are spread over, and as how many threads a busy process beside them weighs.
func (s Shares) sharedCPUs() (cpus, perProcess int) {
	if groupsSessions(s.inheritedCPUDir()) { // the whole machine's workers are there, whichever CPUs each may use
		return machineCPUs(), 1
	}
	return goruntime.NumCPU(), goruntime.NumCPU()
}

// sharesFor is for v1, where the three cgroups stand beside other processes. A few workers weigh as that many processes, and
// their sandboxes as one, however many spin. On a crowded host the workers have half
// of each CPU, and any other thread that wants it gets about a fifth.
func sharesFor(workers, cpus, perProcess int) Weights {
	const fewWorkers = 64
	shares := func(threads, mostPerCPU int) int {
		return min(defaultShares*min(max(threads, perProcess), mostPerCPU*cpus), mostShares/2*mostPerCPU)
	}
	return Weights{
		File: "cpu.shares", Own: defaultShares, Highest: mostShares,
		workers: shares(workers, 2), helpers: shares(workers, 1), Sandboxes: shares((workers-fewWorkers)/2, 1),
	}
}

var machineCPUs = sync.OnceValue(func() int {
	cpus, _ := filepath.Glob("/sys/devices/system/cpu/cpu[0-9]*") // the pattern is sound
	return max(len(cpus), goruntime.NumCPU())
})

// countWorkers counts the cgroups under all workers' together, by its links. It includes any that have lately stopped.
func countWorkers(all string) int {
	var stat unix.Stat_t
	_ = unix.Stat(all, &stat) // if it has gone, there are none
	return max(int(stat.Nlink)-2, 0)
}

// groupsSessions reports whether the kernel shares the CPU among the sessions of a cgroup, and not among its threads.
func groupsSessions(cgroup string) bool {
	autogroups, _ := kernel.ReadNumber("/proc/sys/kernel/sched_autogroup_enabled", "") // absent if the kernel has none
	// It does so only in the root cgroup, and only the root has this file.
	return autogroups == 1 && unix.Access(cgroup+"/release_agent", unix.F_OK) == nil
}

// inheritedCPUDir is the parent of the three cgroups.
func (s Shares) inheritedCPUDir() string { return filepath.Dir(filepath.Dir(s.worker.CPUDir())) }

// JoinWorkers moves this process in with the host's other workers. Under v2 it is there already. Under v1 the first of them, one
// for each CPU, cannot outweigh the rest of the host and stay where they are, so that a witness keeps its session's boost.
func (s Shares) JoinWorkers(dock int) error {
	if cpus, _ := s.sharedCPUs(); s.worker.Version == V2 || dock < cpus {
		return nil
	}
	workers := filepath.Join(s.inheritedCPUDir(), processesCgroup)
	err := kernel.RetryWhile(unix.ENOENT, func() error { // another worker may be removing it, as the last to leave
		err := cmp.Or(os.MkdirAll(workers, 0o755), moveSelf(workers))
		if errors.Is(err, unix.ENODEV) {
			return unix.ENOENT
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("join cgroup %s: %w", workers, err)
	}
	autogroup.ShareCgroup()
	return nil
}

// moveSelf has each thread move itself, since moving a whole process stops every fork and exit of the host for as long as
// the slowest of them takes. A build with cgo cannot do that.
func moveSelf(cgroup string) error {
	tasks, err := os.OpenFile(cgroup+"/tasks", os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer tasks.Close()
	self := []byte("0")
	switch _, _, errno := syscall.AllThreadsSyscall(unix.SYS_WRITE, tasks.Fd(), uintptr(unsafe.Pointer(&self[0])), 1); errno {
	case 0:
		return nil
	case unix.ENOTSUP:
		return kernel.WriteValue(cgroup+"/cgroup.procs", 0)
	default:
		return errno
	}
}

// RemoveIfLast removes the cgroups of workers and helpers, once that of sandboxes has gone. They stay if they are in use.
func (s Shares) RemoveIfLast() {
	for _, name := range []string{HelpersCgroup, processesCgroup} {
		if !kernel.Exists(filepath.Dir(s.worker.CPUDir())) {
			_ = unix.Rmdir(filepath.Join(s.inheritedCPUDir(), name))
		}
	}
}

// Reset sets the usual weights.
func (s Shares) Reset() error {
	w := s.Weights()
	return cmp.Or(s.ResetHost(), apply(s.worker.CPUDir(), setting{file: w.File, value: w.Own}))
}

// ResetHost sets those of the three cgroups, but leaves the sandboxes' if a fence has raised it.
func (s Shares) ResetHost() error {
	w := s.Weights()
	for name, weight := range map[string]int{processesCgroup: w.workers, HelpersCgroup: w.helpers} {
		_ = apply(filepath.Join(s.inheritedCPUDir(), name), setting{file: w.File, value: weight}) // whoever makes it comes here next
	}
	all, err := os.Open(filepath.Dir(s.worker.CPUDir()))
	if err != nil {
		return err
	}
	defer all.Close()
	if unix.Flock(int(all.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil {
		err = apply(all.Name(), setting{file: w.File, value: w.Sandboxes})
		_ = unix.Flock(int(all.Fd()), unix.LOCK_UN) // a child that is just starting may have a copy of it
	}
	return err
}
