package cgroup

import "time"

// A Version is what differs between cgroup v1 and v2.
type Version interface {
	names() *fileNames
	// delegate prepares a worker's cgroups for its slots'.
	delegate(worker *Group) error
	// limit sets all limits but that on processes.
	limit(c *Group, l Limits) error
	quota(millis int64) setting
	weight(millis int64) setting
	readQuota(dir string) (quotaUs, periodUs int64)
	weights(s Shares) Weights
	// entrance names the file by which a process joins a cgroup.
	entrance(dir string) (path string, mode int)
	wasLeftFrozen(c *Group) bool

	watchMemory(c *Group) error
	hostMadeAnyKill(c *Group, kills int64) (bool, error)
	resetPeak(c *Group) error
	stuckBytes(m Memory) int64
	swappedBytes(m Memory) int64
	// reclaim returns what lets a cgroup use swap, and what asks it to free so many bytes.
	reclaim(bytes int64) (allowSwap, free setting)
}

// The versions.
var V1, V2 Version = v1{}, v2{}

// fileNames are of the files that differ only in name and unit.
type fileNames struct {
	threads, quota    string
	usage, usageLabel string
	usageUnit         time.Duration

	memoryUsed, memoryPeak, memoryKills string
	// memoryLimits has the hard limit first.
	memoryLimits  []string
	noMemoryLimit string
	// cached has the lines of memory.stat that the kernel reclaims when it needs to.
	cached map[string]int64
	// buffers counts those of TCP and UDP, if they are not in memoryUsed.
	buffers string
}
