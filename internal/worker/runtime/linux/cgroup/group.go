// Package cgroup makes, limits, reads, freezes and removes the cgroups of a worker's sandboxes, under v1 or v2.
// Callers see no difference between those: see Version. A worker that may make no cgroups has a nil Group.
package cgroup

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroupfs"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
)

// Sandboxes' cgroups are INHERITED/swarmbox/DOCK/SLOT, so whatever limits or freezes a worker does
// the same to its sandboxes, and all the sandboxes of a host share one weight against its workers.
const (
	SandboxesCgroup = "swarmbox"
	// Beside it are the host's workers, and its spawners and inits: see weights.go. On v2 a cgroup with processes cannot
	// have limited children, so all of INHERITED's processes move in with the workers.
	processesCgroup, HelpersCgroup = "swarmbox-nodes", "swarmbox-helpers"

	cpuPeriodUs = 100_000
)

// A Group is the cgroups of one slot, or of one worker's slots together. Under v1 it has a directory in each hierarchy,
// with memory's first and CPU's last. Under v2 it has one for all.
//
// Only the methods that say so may be called on a nil Group, which limits and counts nothing.
type Group struct {
	Version    Version
	Dirs       []string
	Files      *cgroupfs.Cache            // may be nil
	InitThread atomic.Pointer[InitThread] // which is no part of the sandbox

	usageAt, pidsAt int // in Dirs, of the cpuacct and pids controllers
	hasPids         bool
	parent          *Group // nil unless it is a slot's

	// Only the slot's holder changes these, which Memory.Close releases.
	alarm        *memoryAlarm // under v1
	parentAlarms int64        // the parent's count when alarm was made
	peak         *os.File     // under v2
}

// Limits are those of one sandbox.
type Limits struct {
	CPUMillis, MemoryBytes int64
	QuotaMillis            int64 // CPUMillis, or NoQuota
	Processes              int64
	WeightMillis           int64 // its request, by which it shares a busy CPU
}

const NoQuota = -1

// Name turns the inherited directories into those of one dock.
func (c *Group) Name(dock string) {
	for i, dir := range c.Dirs {
		c.Dirs[i] = filepath.Join(dir, SandboxesCgroup, dock)
	}
}

func (c *Group) MemoryDir() string { return c.Dirs[0] }
func (c *Group) CPUDir() string    { return c.Dirs[len(c.Dirs)-1] }

// Make makes a worker's cgroups, ready for slots' to be made in them.
func (c *Group) Make() error {
	for _, dir := range c.Dirs {
		// Another worker may be removing the parent, as the last to leave it.
		if err := kernel.RetryWhile(unix.ENOENT, func() error { return os.MkdirAll(dir, 0o755) }); err != nil {
			return err
		}
	}
	return cmp.Or(c.Version.delegate(c), c.Shares().Reset())
}

// Child returns one slot's cgroups.
func (c *Group) Child(slot int) *Group {
	child := &Group{Version: c.Version, parent: c, usageAt: c.usageAt, pidsAt: c.pidsAt, hasPids: c.hasPids, Files: c.Files}
	for _, dir := range c.Dirs {
		child.Dirs = append(child.Dirs, dir+"/"+strconv.Itoa(slot))
	}
	return child
}

// Renew replaces a slot's cgroups with new ones. If it had none for memory, one for CPU has not been
// used since an earlier worker left it, and is kept for its quota.
func (c *Group) Renew() error {
	replacing := unix.Access(c.MemoryDir(), unix.F_OK) == nil
	for _, dir := range c.Dirs {
		c.Cache().Forget(c.Entrance(dir))
		err := unix.Mkdir(dir, 0o755)
		if err == unix.EEXIST && replacing {
			err = cmp.Or(Remove(dir), unix.Mkdir(dir, 0o755))
		}
		if err != nil && err != unix.EEXIST {
			return fmt.Errorf("make cgroup %s: %w", dir, err)
		}
	}
	return nil
}

// Reusable reports whether a slot's cgroups are there already, and as an ordinary sandbox leaves them.
func (c *Group) Reusable() bool {
	kills, err := c.Memory().Kills()
	return err == nil && kills == 0 && c.RefusedForks() == 0 && !c.Version.wasLeftFrozen(c) &&
		!slices.ContainsFunc(c.Dirs, func(dir string) bool { return CheckVacant(dir) != nil })
}

// Limit sets a slot's limits on CPU and memory. That on processes also depends on its helpers: see SetPidsMax.
func (c *Group) Limit(l Limits) error { return c.Version.limit(c, l) }

// SetWeight changes the WeightMillis of its limits.
func (c *Group) SetWeight(millis int64) error { return apply(c.CPUDir(), c.Version.weight(millis)) }

// IsIncomplete reports whether any of its directories is missing.
func (c *Group) IsIncomplete() bool {
	return c != nil && slices.ContainsFunc(c.Dirs, func(dir string) bool { return !kernel.Exists(dir) })
}

// SlotName is that of a slot's cgroups among its worker's.
func (c *Group) SlotName() string {
	if c == nil {
		return ""
	}
	return filepath.Base(c.MemoryDir())
}

// A sandbox can read its cgroups' totals, so they serve one tenant. This attribute names it, for the next worker, unless it is the default one.
const tenantAttribute = "user.swarmbox.tenant"

func (c *Group) Tenant() string {
	var name [unix.NAME_MAX]byte
	n, _ := unix.Getxattr(c.MemoryDir(), tenantAttribute, name[:])
	return string(name[:max(n, 0)])
}

// SetTenant names the only tenant that the cgroups may serve.
func (c *Group) SetTenant(tenant string) {
	if tenant != "" {
		_ = unix.Setxattr(c.MemoryDir(), tenantAttribute, []byte(tenant), 0) // if the cgroup has gone, the start fails
	}
}
