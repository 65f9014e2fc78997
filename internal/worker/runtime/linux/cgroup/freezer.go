package cgroup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
)

// Sandboxes are frozen by cgroup v2 alone, since SIGKILL ends what that has frozen. So kills and the fence need no thaw, and
// work after the worker has died. Cgroup v1 has the same freezer in its unified hierarchy, to which a sandbox's processes move
// when they are first frozen. See journal/freezing.md.

const (
	freezerPrefix = "swarmbox-freezer-"
	// A process needs a CPU to freeze on, and first finishes its system call. FreezeWithin outlasts a wait for its quota.
	FreezeWithin, firstFreezePoll = 3 * CPUPeriod, 100 * time.Microsecond
	// strayCPU is less than any program needs to start, and more than two readings of an idle cgroup differ by.
	strayCPU = 50 * time.Microsecond
)

var (
	ErrNotStill  = errors.New("one of its processes would not stop")
	ErrNoFreezer = errors.New("its worker has no cgroup v2 hierarchy in which to freeze it")
)

// stillPlaces are the kernel's functions in which a thread waits without changing a file: for the thaw, or for a process that is frozen too.
var stillPlaces = []string{"do_freezer_trap", "get_signal", "do_signal_stop", "ptrace_stop", "kernel_clone", "wait_for_vfork_done", "seccomp_"}

// UnifiedDir is the worker's own cgroup of v2. Finding it removes the freezers that killed workers have left there.
var UnifiedDir = sync.OnceValues(func() (string, error) {
	own, err := os.ReadFile("/proc/self/cgroup")
	if err != nil {
		return "", err
	}
	dir, err := DirOf(string(own), "unified")
	if err != nil {
		return "", ErrNoFreezer
	}
	RemoveUnusedFreezers(dir)
	return dir, nil
})

func RemoveUnusedFreezers(dir string) {
	left, _ := filepath.Glob(filepath.Join(dir, freezerPrefix+"*")) // the pattern is valid
	for _, freezer := range left {
		if claim, err := claimFreezer(freezer); err == nil {
			_ = unix.Rmdir(freezer) // which fails for one that has a process
			claim.Close()
		}
	}
}

// claimFreezer keeps other workers from removing it until the file is closed. The tracer sees a stop end only if its freezer is thawed.
func claimFreezer(dir string) (*os.File, error) {
	claim, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(claim.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		claim.Close()
		return nil, err
	}
	return claim, nil
}

// freezerTurns bounds the threads that wait for the host's one lock on cgroups, as when a run is paused.
var freezerTurns = make(chan struct{}, 2)

func takeFreezerTurn() (leave func()) {
	freezerTurns <- struct{}{}
	return func() { <-freezerTurns }
}

func isToldToFreeze(dir string) bool {
	wanted, _ := kernel.ReadAll(dir + "/cgroup.freeze") // one that is gone holds nothing
	return string(wanted) == "1\n"
}

// A Freezer stops the processes of one sandbox.
type Freezer struct {
	Group *Group
	dir   string   // empty until it has had a process to freeze
	claim *os.File // under cgroup v1, from a freeze until the thaw
}

// A stillness is a sandbox's processes while they are frozen, and the CPU that its others have used.
type stillness struct {
	PIDs   []int
	others time.Duration
}

func (f *Freezer) look() (s stillness, err error) {
	pids, own := f.Group.Processes()
	all, err := f.Group.CPUUsed()
	slices.Sort(pids)
	return stillness{pids, all - own}, err
}

// Check fails if anything has run since the freeze. A command's process can enter its cgroups after it counts as started.
func (f *Freezer) Check(before stillness) error {
	now, err := f.look()
	if err == nil && (!slices.Equal(now.PIDs, before.PIDs) || now.others-before.others > strayCPU) {
		return ErrNotStill
	}
	return err
}

// Freeze returns once no process can run. The caller must thaw, even if it fails.
func (f *Freezer) Freeze(ctx context.Context, patience time.Duration) (stillness, error) {
	for began, pause := time.Now(), firstFreezePoll; time.Since(began) < patience; pause = min(2*pause, FreezeWithin/16) {
		still, err := f.look()
		if err != nil || len(still.PIDs) == 0 {
			return still, err
		}
		if f.holds(still.PIDs) && f.Check(still) == nil {
			return still, nil
		}
		if err := f.gather(still.PIDs); err != nil {
			return still, err
		}
		if pause == firstFreezePoll { // the wait for the host's locks is not the sandbox's
			began = time.Now()
		}
		if !ctxtime.Sleep(ctx, pause) {
			return still, context.Cause(ctx)
		}
	}
	return stillness{}, ErrNotStill
}

// gather tells the processes to freeze.
func (f *Freezer) gather(pids []int) error {
	defer takeFreezerTurn()()
	if f.Group.Version == V2 {
		f.dir = f.Group.CPUDir()
		return f.set("cgroup.freeze", 1)
	}
	parent, err := UnifiedDir()
	if err != nil {
		return err
	}
	if f.dir == "" || !kernel.Exists(f.dir) { // another worker may have removed it while it was empty
		f.release()
		if f.dir, err = os.MkdirTemp(parent, freezerPrefix); err != nil {
			return err
		}
	}
	if f.claim == nil {
		f.claim, err = claimFreezer(f.dir)
		if errors.Is(err, unix.EWOULDBLOCK) || !kernel.Exists(f.dir) { // it is being removed, so the next call makes another
			f.release()
			return nil
		} else if err != nil {
			return err
		}
	}
	err = f.set("cgroup.freeze", 1) // first, so that one which has moved makes no more children
	for _, pid := range f.outsiders(pids) {
		if err == nil || errors.Is(err, unix.ESRCH) {
			err = f.set("cgroup.procs", pid)
		}
	}
	if errors.Is(err, unix.ESRCH) || !kernel.Exists(f.dir) {
		return nil
	}
	return err
}

func (f *Freezer) set(file string, value int) error {
	return kernel.WriteValue(filepath.Join(f.dir, file), value)
}

func (f *Freezer) outsiders(pids []int) []int {
	inside, _ := kernel.ReadIDs(f.dir + "/cgroup.procs") // or else all are outside
	slices.Sort(inside)
	return slices.DeleteFunc(slices.Clone(pids), func(pid int) bool {
		_, found := slices.BinarySearch(inside, pid)
		return found
	})
}

// holds reports whether all the processes have stopped. The kernel never says so while one waits for its frozen broker.
func (f *Freezer) holds(pids []int) bool {
	if f.dir == "" || len(f.outsiders(pids)) > 0 || !isToldToFreeze(f.dir) {
		return false
	}
	if events, _ := kernel.ReadAll(f.dir + "/cgroup.events"); strings.Contains(string(events), "frozen 1") {
		return true
	}
	threads, _ := kernel.ReadIDs(f.dir + "/cgroup.threads") // or else they are not known to be still
	return len(threads) > 0 && !slices.ContainsFunc(threads, func(tid int) bool {
		place, _ := os.ReadFile(fmt.Sprint("/proc/", tid, "/wchan"))
		return !slices.ContainsFunc(stillPlaces, func(still string) bool { return strings.Contains(string(place), still) })
	})
}

func (f *Freezer) release() {
	f.claim.Close()
	f.claim = nil
}

func (f *Freezer) Thaw() error {
	defer f.release()
	if f.dir == "" {
		return nil
	}
	defer takeFreezerTurn()()
	if err := f.set("cgroup.freeze", 0); err != nil && kernel.Exists(f.dir) {
		return err
	}
	return nil
}

// Close is called once the sandbox has no processes.
func (f *Freezer) Close() {
	if f.dir != "" && f.Group.Version == V1 {
		_ = Remove(f.dir) // or else the next worker does
	}
}
