package linux

import (
	"fmt"
	"math"

	"golang.org/x/sys/unix"
)

// CPUMillis is how much CPU this process may use, by its affinity and by the quotas of the cgroups that it is in.
func CPUMillis() int64 {
	millis, _ := cpuLimit()
	return millis
}

// cpuLimit also names what sets the limit. Workers that get the same name share it.
func cpuLimit() (millis int64, source string) {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed) // it fails only on a host with over 1,024 CPUs, whose workers must be told their share
	millis, source = 1000*int64(allowed.Count()), fmt.Sprint(allowed)
	c, err := findCgroups()
	if err != nil {
		return millis, source
	}
	for _, dir := range withAncestors(c.cpuDir()) {
		if quota := c.quotaMillis(dir); quota <= millis {
			millis, source = quota, identify(dir)
		}
	}
	return millis, source
}

// quotaMillis is the largest number if the cgroup has no quota.
func (c *cgroups) quotaMillis(dir string) int64 {
	var quotaUs, periodUs int64
	if c.v2 {
		text, _ := readStart(dir + "/cpu.max")
		_, _ = fmt.Sscan(text, &quotaUs, &periodUs) // it may be absent, or say "max"
	} else {
		quotaUs, _ = readNumber(dir+"/cpu.cfs_quota_us", "")
		periodUs, _ = readNumber(dir+"/cpu.cfs_period_us", "")
	}
	if quotaUs <= 0 || periodUs <= 0 {
		return math.MaxInt64
	}
	return 1000 * quotaUs / periodUs
}

// DefaultSlots is for each of so many workers on this host. It is enough that idle sandboxes run out of CPU or memory first.
func DefaultSlots(workers, least int) int {
	const slotsPerCore, filesPerSlot = 16, 32
	var files unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &files) // it cannot fail
	return max(least, min(int(CPUMillis())*slotsPerCore/1000/workers, int(min(files.Cur, math.MaxInt32))/filesPerSlot))
}
