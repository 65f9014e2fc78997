package linux

import "github.com/swarmbox/swarmbox/internal/worker/runtime"

// CPUCgroupOf returns the cgroup that has all of a runtime's sandboxes.
func CPUCgroupOf(r runtime.Runtime) string { return r.(*linuxRuntime).berths.cgroups.cpuDir() }

// CgroupsOf returns the same in every hierarchy.
func CgroupsOf(r runtime.Runtime) []string { return r.(*linuxRuntime).berths.cgroups.dirs }

// LendableConnections is how many a runtime's sandboxes can borrow descriptors for.
func LendableConnections(opened any) int {
	r := opened.(*linuxRuntime)
	return int(r.spareFiles.connections(r.berths.slots) / 2)
}
