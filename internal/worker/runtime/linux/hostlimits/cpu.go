package hostlimits

import (
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
)

// CPUMillis is how much CPU this process may use, by its affinity and by the quotas of the cgroups that it is in.
func CPUMillis() int64 {
	millis, _ := CPULimit()
	return millis
}

// CPULimit also names what sets the limit. Workers that get the same name share it.
func CPULimit() (millis int64, source string) {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed) // it fails only on a host with over 1,024 CPUs, whose workers must be told their share
	millis, source = 1000*int64(allowed.Count()), fmt.Sprint(allowed)
	c, err := cgroup.Find()
	if err != nil {
		return millis, source
	}
	for _, dir := range cgroup.WithAncestors(c.CPUDir()) {
		if quota := c.QuotaMillis(dir); quota <= millis {
			millis, source = quota, kernel.Identify(dir)
		}
	}
	return millis, source
}
