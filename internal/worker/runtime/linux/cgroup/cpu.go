package cgroup

import (
	"math"
	"os"
	"time"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
)

// CPUPeriod is the time over which a quota is counted.
const CPUPeriod = cpuPeriodUs * time.Microsecond

// SetQuota takes thousandths of a CPU, or NoQuota.
func (c *Group) SetQuota(millis int64) error { return apply(c.CPUDir(), c.Version.quota(millis)) }

// RewriteQuota leaves the quota as it is, and clears what is owed against it.
func (c *Group) RewriteQuota() error {
	path := c.CPUDir() + "/" + c.Version.names().quota
	quota, err := kernel.ReadStart(path)
	if err != nil {
		return err
	}
	return kernel.WriteValue(path, quota)
}

// QuotaMillis reads that of any cgroup of the same version. It is the largest number if there is none.
func (c *Group) QuotaMillis(dir string) int64 {
	quotaUs, periodUs := c.Version.readQuota(dir)
	if quotaUs <= 0 || periodUs <= 0 {
		return math.MaxInt64
	}
	return 1000 * quotaUs / periodUs
}

func (c *Group) TimesThrottled() (int64, error) {
	return c.counter(c.CPUDir()+"/cpu.stat", "\nnr_throttled ")
}

// CountsCPU is false under v1 without the cpuacct controller.
func (c *Group) CountsCPU() bool { return c.Version == V2 || kernel.Exists(c.usagePath()) }

func (c *Group) usagePath() string { return c.Dirs[c.usageAt] + "/" + c.Version.names().usage }

// CPUUsed counts from when the cgroups were made.
func (c *Group) CPUUsed() (time.Duration, error) {
	names := c.Version.names()
	count, err := c.counter(c.usagePath(), names.usageLabel)
	return time.Duration(count) * names.usageUnit, err
}

// A CPUMeter reads a cgroup's CPU time through a file that stays open, which costs a fraction of opening it each time.
type CPUMeter struct {
	*os.File // nil if there is none to read
	label    string
	unit     time.Duration
}

// OpenCPUMeter takes nil too.
func OpenCPUMeter(c *Group) CPUMeter {
	if c == nil {
		return CPUMeter{}
	}
	file, _ := os.Open(c.usagePath())
	return CPUMeter{file, c.Version.names().usageLabel, c.Version.names().usageUnit}
}

func (m CPUMeter) Used() (_ time.Duration, known bool) {
	var count int64
	known = kernel.ScanAfter(m.File, m.label, &count)
	return time.Duration(count) * m.unit, known
}
