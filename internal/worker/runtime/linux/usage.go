package linux

import (
	"time"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A helper's ending has what the kernel counted for the processes that were waited for: their CPU time, and the memory of the
// largest. That is a command's usage. A sandbox's comes from its cgroups, if it has any, which miss nothing.

// usageBefore is how a berth's counters stood when its sandbox began.
type usageBefore struct {
	cpu           time.Duration
	leftoverBytes int64 // which earlier sandboxes had left
	peakBytes     int64 // 0 if the peak has been reset
}

func (b *berth) beginUsage() (before usageBefore) {
	c := b.cgroups
	if c == nil {
		return before
	}
	before.cpu, _ = c.cpuUsed() // if this fails, so will the last reading
	before.leftoverBytes = b.leftoverBytes
	// Under v2 a reset needs Linux 6.12, and a descriptor for each sandbox.
	if c.v2 || writeValue(c.memoryDir()+"/memory.max_usage_in_bytes", 0) != nil {
		before.peakBytes, _ = c.peakBytes()
	}
	return before
}

// completeUsage is called when the sandbox has ended, and before its berth is given back.
func (p *process) completeUsage(usage *apiv1.Usage) {
	p.stalls.end()
	usage.StalledS = p.stalls.since(nil).Seconds()
	c, before := p.berth.cgroups, p.usageBefore
	if c == nil {
		return
	}
	if used, err := c.cpuUsed(); err == nil {
		usage.CpuS = (used - before.cpu).Seconds()
	}
	if peak, err := c.peakBytes(); err == nil && peak > before.peakBytes {
		usage.PeakMemoryMib = mib(max(peak-before.leftoverBytes, 0))
	}
}

func mib(bytes int64) float64 { return float64(bytes) / (1 << 20) }

func (c *cgroups) cpuUsed() (time.Duration, error) {
	if c.v2 {
		us, err := readNumber(c.cpuDir()+"/cpu.stat", "usage_usec ")
		return time.Duration(us) * time.Microsecond, err
	}
	ns, err := readNumber(c.dirs[c.usageAt]+"/cpuacct.usage", "")
	return time.Duration(ns), err
}

func (c *cgroups) peakBytes() (int64, error) {
	if c.v2 {
		return readNumber(c.memoryDir()+"/memory.peak", "") // since Linux 5.19
	}
	return readNumber(c.memoryDir()+"/memory.max_usage_in_bytes", "")
}
