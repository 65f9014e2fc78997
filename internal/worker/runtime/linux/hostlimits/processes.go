// Package hostlimits watches the limits of a host that no sandbox's cgroups show: on CPU, processes, open files and TCP's memory.
// It also reads the kernel's log of kills for want of memory.
package hostlimits

import (
	"errors"
	"math"
)

// Each sandbox's processes and threads are limited by a pids cgroup. A worker that cannot make those uses RLIMIT_NPROC,
// which also counts any other processes that have the sandbox's uid.

// A create that names no max_processes gets MaxDefaultProcesses. Where the host has too few for every slot to have so many,
// it gets one slot's share, and at least LeastDefaultProcesses.
const (
	MaxDefaultProcesses   = 4096
	LeastDefaultProcesses = 512
	// HelperProcesses allows for a sandbox's init and a few visitors.
	HelperProcesses = 8
	// No default is more than this fraction of the kernel's limit, which is not promised.
	kernelLimitFraction = 16
)

var ErrHostRefusedFork = errors.New("its host had no room for another process")

func DefaultProcesses(supply, maxLive, kernelLimit int64) int64 {
	if kernelLimit == 0 {
		kernelLimit = math.MaxInt64
	}
	return max(min(MaxDefaultProcesses, supply/maxLive-HelperProcesses, kernelLimit/kernelLimitFraction), LeastDefaultProcesses)
}
