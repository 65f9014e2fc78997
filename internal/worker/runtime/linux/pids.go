package linux

import (
	"errors"
	"math"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// Each sandbox's processes and threads are limited by a pids cgroup. A worker that cannot make those uses RLIMIT_NPROC,
// which also counts any other processes that have the sandbox's uid.

// A create that names no max_processes gets DefaultProcesses. Where the host has too few for every slot to have so many,
// it gets one slot's share, and at least leastDefaultProcesses.
const (
	DefaultProcesses      = 4096
	leastDefaultProcesses = 512
	// helperProcesses allows for a sandbox's init and a few visitors.
	helperProcesses = 8
	// No default is more than this fraction of the kernel's limit, which is not promised.
	kernelLimitFraction = 16
)

var errHostRefusedFork = errors.New("its host had no room for another process")

func defaultProcesses(supply, maxLive, kernelLimit int64) int64 {
	if kernelLimit == 0 {
		kernelLimit = math.MaxInt64
	}
	return max(min(DefaultProcesses, supply/maxLive-helperProcesses, kernelLimit/kernelLimitFraction), leastDefaultProcesses)
}

func (r *linuxRuntime) maxProcesses(spec *sandbox.Spec) int64 {
	if spec.MaxProcesses != 0 {
		return int64(spec.MaxProcesses)
	}
	return max(r.defaultProcesses.Load(), leastDefaultProcesses)
}

// pidsDir is empty if the cgroups have no such controller.
func (c *cgroups) pidsDir() string {
	if c == nil || !c.hasPids {
		return ""
	}
	return c.dirs[c.pidsAt]
}

// processRlimit is 0 for a slot whose cgroup does the limiting.
func (b *slot) processRlimit(processes int64) int64 {
	if b.cgroups.pidsDir() != "" {
		return 0
	}
	return processes
}

// refusedForks counts from the sandbox's start, because a cgroup that has had a refusal is replaced.
func (c *cgroups) refusedForks() int64 {
	if c.pidsDir() == "" {
		return 0
	}
	count, _ := c.counter(c.pidsDir()+"/pids.events", "max ")
	return count
}

// checkForks fails if a limit above the sandbox's own has refused it a process. Under v1, and v2 before Linux 6.11, the kernel
// counts that against the sandbox like any other refusal. The enclosure's forkRefusals hear of the rest.
func (b *slot) checkForks(processes int64) error {
	c := b.cgroups
	if c.refusedForks() == 0 {
		return nil
	}
	b.refusedFork.Store(true)
	if peak, err := readNumber(c.pidsDir()+"/pids.peak", ""); err == nil && peak < processes {
		return errHostRefusedFork
	}
	// The peak may be an earlier sandbox's, and before Linux 6.1 there is none. So see whether the host has room for all that it may have.
	own, _ := readNumber(c.pidsDir()+"/pids.current", "")
	for _, dir := range withAncestors(filepath.Dir(c.pidsDir())) {
		limit, limitErr := readNumber(dir+"/pids.max", "")
		now, nowErr := readNumber(dir+"/pids.current", "")
		if limitErr == nil && nowErr == nil && limit-(now-own) < processes {
			return errHostRefusedFork
		}
	}
	return nil
}

// isFull reports whether a slot has all the processes that it may.
func (c *cgroups) isFull(processes int64) bool {
	if c.pidsDir() == "" {
		return false
	}
	now, err := readNumber(c.pidsDir()+"/pids.current", "")
	return err == nil && now >= processes
}

// blameOwnLimit is for a helper's failure. Under v2 no command can be born in a sandbox that is full.
func (p *process) blameOwnLimit(err error) {
	if failed, ok := errors.AsType[*failure](err); ok && failed.errno == unix.EAGAIN && p.live.Err() == nil && p.slot.cgroups.isFull(p.maxProcesses) {
		failed.own = true
	}
}
