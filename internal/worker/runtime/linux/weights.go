package linux

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	goruntime "runtime"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/process/autogroup"
	"github.com/swarmbox/swarmbox/internal/timing"
)

// weights are for the CPU: the usual ones of a worker's cgroup and of all workers' together, and
// the highest that there is.
type weights struct {
	file              string
	own, all, highest int
}

// On v2 the weights are the defaults, since a host's workers are in one group beside their sandboxes'.
func (c *cgroups) weights() weights {
	if c.v2 {
		return weights{"cpu.weight", 100, 100, 10_000}
	}
	all := filepath.Dir(c.cpuDir())
	return weights{"cpu.shares", workerShares, sandboxShares(countWorkers(all), goruntime.NumCPU(), groupsSessions(filepath.Dir(all))), mostShares}
}

const workerShares, mostShares = 1024, 1 << 18

// sandboxShares weighs all of a host's sandboxes together against its workers, under v1.
//
// Beside a few dozen workers they weigh no more than one does on each CPU, however many spin. Beside hundreds, that would leave
// them no CPU to start or die on whenever the host is short of it. So they weigh as a fraction of the workers, up to a
// bound that still leaves any one worker a seventeenth of a CPU. See journal/starved-host.md.
func sandboxShares(workers, cpus int, sessionsGrouped bool) int {
	const fewWorkers, workersPerShare, mostPerCPU = 64, 2, 16
	least := cpus // each of a worker's threads has its own shares
	if sessionsGrouped {
		least = 1
	}
	return min(workerShares*max(least, min((workers-fewWorkers)/workersPerShare, mostPerCPU*cpus)), mostShares)
}

// countWorkers counts the cgroups under all workers' together, by its links. It includes any that have lately stopped.
func countWorkers(all string) int {
	var stat unix.Stat_t
	_ = unix.Stat(all, &stat) // if it has gone, there are none
	return max(int(stat.Nlink)-2, 0)
}

// groupsSessions reports whether the kernel shares the CPU among the sessions of a cgroup, and not among its threads.
func groupsSessions(cgroup string) bool {
	autogroups, _ := readNumber("/proc/sys/kernel/sched_autogroup_enabled", "") // absent if the kernel has none
	// It does so only in the root cgroup, and only the root has this file.
	return autogroups == 1 && unix.Access(cgroup+"/release_agent", unix.F_OK) == nil
}

// favourLateRenewals puts a worker ahead of its host's starts, and of the other workers, while its lease is running out.
func (e *enclosure) favourLateRenewals() {
	const lateAt = timing.Lease - timing.QuietAfter
	untilLate := func() time.Duration {
		e.mu.Lock()
		defer e.mu.Unlock()
		return time.Until(e.deadline) - lateAt
	}
	for ctxtime.Sleep(e.broken, untilLate()) {
		if untilLate() > 0 {
			continue
		}
		undoSession, undoThreads := autogroup.BoostSelf(), func() {}
		if e.ownsProcess {
			undoThreads = boostThreads()
		}
		for untilLate() <= 0 && ctxtime.Sleep(e.broken, timing.PublishEvery) {
		}
		undoThreads()
		undoSession()
	}
}

// boostThreads is for wherever the kernel does not group sessions, as in a pod or a service. There each of a worker's threads
// weighs no more than one of the thousands of helpers that a wave of exits wakes. It needs root.
func boostThreads() (undo func()) {
	const boostedNice = -15
	priority, _ := unix.Getpriority(unix.PRIO_PROCESS, os.Getpid()) // it cannot fail
	usualNice := 20 - priority
	reniceThreads(min(boostedNice, usualNice))
	return func() { reniceThreads(usualNice) }
}

// reniceThreads goes round twice, since a new thread takes after the one that made it.
func reniceThreads(nice int) {
	for range 2 {
		threads, _ := os.ReadDir("/proc/self/task")
		for _, thread := range threads {
			if id, err := strconv.Atoi(thread.Name()); err == nil {
				_ = unix.Setpriority(unix.PRIO_PROCESS, id, nice)
			}
		}
	}
}

// weigh sets the usual weights.
func (c *cgroups) weigh() error {
	w := c.weights()
	return cmp.Or(c.weighAll(), apply(c.cpuDir(), setting{file: w.file, value: w.own}))
}

// weighAll sets that of all workers' sandboxes, unless a fence has raised it.
func (c *cgroups) weighAll() error {
	all, err := os.Open(filepath.Dir(c.cpuDir()))
	if err != nil {
		return err
	}
	defer all.Close()
	if unix.Flock(int(all.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil {
		w := c.weights()
		err = apply(all.Name(), setting{file: w.file, value: w.all})
		_ = unix.Flock(int(all.Fd()), unix.LOCK_UN) // a child that is just starting may have a copy of it
	}
	return err
}

// hurryRequest writes what hurry_deaths reads, in helper/src/hurry.c.
func hurryRequest(c *cgroups) *request {
	q := newRequest()
	q.flag(c != nil)
	if c != nil {
		w := c.weights()
		for _, text := range []any{c.cpuDir(), w.file, w.highest, w.own, w.all} {
			q.text(fmt.Sprint(text))
		}
	}
	return q
}
