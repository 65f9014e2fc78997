package linux

import (
	"os"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime"
)

// DivertEntrance makes a sandbox's commands join the cgroup of this tasks file, in place of their first.
func DivertEntrance(p runtime.Process, tasks *os.File) error {
	c := p.(*process).slot.Cgroups
	path, mode := c.Entrance(c.Dirs[0])
	return c.Cache().Use(path, mode, func(kept int) error { return unix.Dup3(int(tasks.Fd()), kept, unix.O_CLOEXEC) })
}

// CPUCgroupOf returns the cgroup that has all of a runtime's sandboxes.
func CPUCgroupOf(r runtime.Runtime) string { return r.(*linuxRuntime).slots.Cgroups.CPUDir() }

// CgroupsOf returns the same in every hierarchy.
func CgroupsOf(r runtime.Runtime) []string { return r.(*linuxRuntime).slots.Cgroups.Dirs }

// LendableConnections is how many a runtime's sandboxes can borrow descriptors for.
func LendableConnections(opened any) int {
	r := opened.(*linuxRuntime)
	return int(r.Files.Connections(r.slots.MaxLive) / 2)
}

// InitOf returns a value that is equal for two sandboxes only if they have had the same init.
func InitOf(p runtime.Process) any { return &p.(*process).root.Mounts[0] }

// InitThreadOf returns the thread of an init that is in a sandbox's cgroups, or 0.
func InitThreadOf(p runtime.Process) (tid int) {
	if thread := p.(*process).slot.Cgroups.InitThread.Load(); thread != nil {
		tid = thread.TID
	}
	return tid
}

// IdleInitsOf counts the inits that are waiting for a sandbox.
func IdleInitsOf(opened runtime.Enclosure) int {
	slots := opened.(*enclosure).slots
	return slots.FreeCount() - slots.WithoutInit()
}

// MemoryUsedBy is what the cgroups of a runtime's sandboxes are charged with.
func MemoryUsedBy(r runtime.Runtime) int64 {
	bytes, _ := r.(*linuxRuntime).slots.Cgroups.Memory().UsedBytes()
	return bytes
}
