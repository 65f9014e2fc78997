package cgroup

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// Find returns the cgroups that this process has inherited, if it may make others there.
func Find() (*Group, error) {
	// This is read once, since another worker may move this one at any moment.
	own, err := os.ReadFile("/proc/self/cgroup")
	if err != nil {
		return nil, err
	}
	memory, err := DirOf(string(own), "memory")
	if err != nil {
		return nil, err
	}
	cpu, err := DirOf(string(own), "cpu")
	if err != nil {
		return nil, err
	}
	c, err := cgroupsAt(memory, cpu)
	if err == nil && c.Version == V1 {
		c.pidsAt, c.hasPids = addHierarchy(c, string(own), "pids")
		c.usageAt, _ = addHierarchy(c, string(own), "cpuacct")
	}
	return c, err
}

// addHierarchy returns the place in Dirs of a controller of v1, if this user may use it. Adding one moves the last.
func addHierarchy(c *Group, own, controller string) (at int, usable bool) {
	dir, err := DirOf(own, controller)
	if dir = inheritedOf(dir); err != nil || unix.Access(dir+"/tasks", unix.W_OK) != nil {
		return 0, false
	}
	if !slices.Contains(c.Dirs, dir) {
		c.Dirs = slices.Insert(c.Dirs, len(c.Dirs)-1, dir)
	}
	return slices.Index(c.Dirs, dir), true
}

func cgroupsAt(memory, cpu string) (*Group, error) {
	c := &Group{Version: V1, Dirs: slices.Compact([]string{inheritedOf(memory), inheritedOf(cpu)})}
	if unix.Access(filepath.Join(memory, "cgroup.controllers"), unix.F_OK) == nil {
		c.Version = V2
		if memory != cpu {
			return nil, fmt.Errorf("the memory controller is under cgroup v2, in %s, and the cpu controller is not", memory)
		}
		available, err := os.ReadFile(filepath.Join(c.Dirs[0], "cgroup.controllers"))
		if err != nil {
			return nil, err
		}
		names := strings.Fields(string(available))
		c.hasPids = slices.Contains(names, "pids")
		if !slices.Contains(names, "memory") || !slices.Contains(names, "cpu") {
			return nil, fmt.Errorf("cgroup %s has not been given both the memory and cpu controllers", c.Dirs[0])
		}
	}
	for _, dir := range c.Dirs {
		if err := unix.Access(dir, unix.W_OK); err != nil {
			return nil, fmt.Errorf("this user cannot make cgroups in %s", dir)
		}
	}
	return c, nil
}

// inheritedOf returns the cgroup that a process had before a worker moved it down.
func inheritedOf(dir string) string {
	for filepath.Base(dir) == processesCgroup {
		dir = filepath.Dir(dir)
	}
	return dir
}

var knownCgroupMounts atomic.Pointer[[]*mountinfo.Info]

// findCgroupMounts reads the table of mounts only once, since that takes a lock which every start on the host needs.
func findCgroupMounts() ([]*mountinfo.Info, error) {
	if known := knownCgroupMounts.Load(); known != nil {
		return *known, nil
	}
	mounts, err := mountinfo.GetMounts(mountinfo.FSTypeFilter("cgroup", "cgroup2"))
	if err == nil {
		knownCgroupMounts.Store(&mounts)
	}
	return mounts, err
}

// DirOf returns a process's directory for a v1 controller, or else for v2, from the text of its /proc/PID/cgroup.
func DirOf(own, controller string) (string, error) {
	mounts, err := findCgroupMounts()
	if err != nil {
		return "", err
	}
	has := func(list string) bool { return slices.Contains(strings.Split(list, ","), controller) }
	for line := range strings.Lines(own) { // v2's line comes last
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		for _, mount := range mounts {
			matches := has(fields[1]) && has(mount.VFSOptions) || fields[1] == "" && mount.FSType == "cgroup2"
			if below, err := filepath.Rel(mount.Root, fields[2]); matches && err == nil && filepath.IsLocal(below) {
				return filepath.Join(mount.Mountpoint, below), nil
			}
		}
	}
	return "", fmt.Errorf("no cgroup with the %s controller is mounted", controller)
}
