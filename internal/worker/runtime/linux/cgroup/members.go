package cgroup

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
)

func (c *Group) HasThreadIn(states string) bool {
	return slices.ContainsFunc(c.Threads(), func(tid int) bool { return kernel.IsInState(tid, states) })
}

func (c *Group) Threads() []int {
	tids, _ := c.ListThreads() // without them there is no stall to see
	return tids
}

func (c *Group) ListThreads() ([]int, error) {
	tids, err := kernel.ReadIDs(c.CPUDir() + "/" + c.Version.names().threads)
	init := c.InitThread.Load()
	return slices.DeleteFunc(tids, func(tid int) bool { return init != nil && tid == init.TID }), err
}

// Processes returns those of a slot, and the CPU that they have used.
func (c *Group) Processes() (pids []int, used time.Duration) {
	const processClock = 2 // CPUCLOCK_SCHED
	members, _ := c.Members()
	for _, pid := range members {
		var cpu unix.Timespec
		if unix.ClockGettime(^int32(pid)<<3|processClock, &cpu) == nil {
			pids, used = append(pids, pid), used+time.Duration(cpu.Nano())
		}
	}
	return pids, used
}

// An InitThread is in its slot's cgroups, so that the programs which it forks need not join them: see settle_thread, in helper/src/confine.c.
type InitThread struct{ PID, TID int } // on the host

// InitThreads is how many count against the cgroups' limit on processes.
func (c *Group) InitThreads() int64 {
	if c == nil || c.InitThread.Load() == nil {
		return 0
	}
	return 1
}

// leavingTime is far longer than an exit takes, and short enough for the start that waits.
const leavingTime = time.Second

// FindInitThread is called before an init's first sandbox. It waits for what is still leaving the cgroups, as the last init can be, and fails if that stays.
func (c *Group) FindInitThread() (thread *InitThread, ok bool) {
	if c.Version == V2 {
		return nil, true
	}
	var pids, tids []int
	err := kernel.RetryFor(leavingTime, unix.EBUSY, func() error {
		pids, _ = kernel.ReadIDs(c.MemoryDir() + "/cgroup.procs") // which are then too few
		tids, _ = kernel.ReadIDs(c.MemoryDir() + "/tasks")
		if len(pids) > 1 || len(tids) > 1 {
			return unix.EBUSY
		}
		return nil
	})
	if err != nil || len(pids) == 0 || len(tids) == 0 {
		return nil, false
	}
	return &InitThread{pids[0], tids[0]}, true
}

// KillAll returns once every process of a slot has been sent SIGKILL, after which it can neither run nor fork.
func (c *Group) KillAll() error {
	killed := map[int]bool{}
	for {
		pids, err := c.Members()
		before := len(killed)
		for _, pid := range pids {
			killed[pid] = true
			_ = unix.Kill(pid, unix.SIGKILL) // it may have ended
		}
		if len(killed) == before {
			return err
		}
	}
}

// Members returns the processes of a slot's sandbox.
func (c *Group) Members() ([]int, error) {
	pids, err := kernel.ReadIDs(c.MemoryDir() + "/cgroup.procs")
	init := c.InitThread.Load()
	return slices.DeleteFunc(pids, func(pid int) bool { return init != nil && pid == init.PID }), err
}
