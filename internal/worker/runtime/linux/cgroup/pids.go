package cgroup

import (
	"path/filepath"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
)

// PidsDir is empty if the cgroups have no such controller.
func (c *Group) PidsDir() string {
	if c == nil || !c.hasPids {
		return ""
	}
	return c.Dirs[c.pidsAt]
}

// RefusedForks counts from the sandbox's start, because a cgroup that has had a refusal is replaced.
func (c *Group) RefusedForks() int64 {
	if c.PidsDir() == "" {
		return 0
	}
	count, _ := c.counter(c.PidsDir()+"/pids.events", "max ")
	return count
}

// IsFull reports whether a slot has all the processes that it may.
func (c *Group) IsFull(processes int64) bool {
	if c.PidsDir() == "" {
		return false
	}
	now, err := kernel.ReadNumber(c.PidsDir()+"/pids.current", "")
	return err == nil && now >= processes
}

// SetPidsMax does nothing if the cgroups have no such controller.
func (c *Group) SetPidsMax(processes int64) error {
	if c.PidsDir() == "" {
		return nil
	}
	return kernel.WriteValue(c.PidsDir()+"/pids.max", processes)
}

// HostMayHaveRefused reports whether a limit above a sandbox's own, of so many processes, may be why it was refused one.
func (c *Group) HostMayHaveRefused(processes int64) bool {
	if peak, err := kernel.ReadNumber(c.PidsDir()+"/pids.peak", ""); err == nil && peak < processes {
		return true
	}
	// The peak may be an earlier sandbox's, and before Linux 6.1 there is none. So see whether the host has room for all that it may have.
	own, _ := kernel.ReadNumber(c.PidsDir()+"/pids.current", "")
	for _, dir := range WithAncestors(filepath.Dir(c.PidsDir())) {
		limit, limitErr := kernel.ReadNumber(dir+"/pids.max", "")
		now, nowErr := kernel.ReadNumber(dir+"/pids.current", "")
		if limitErr == nil && nowErr == nil && limit-(now-own) < processes {
			return true
		}
	}
	return false
}
