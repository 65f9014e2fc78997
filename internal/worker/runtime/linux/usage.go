package linux

import (
	"os"
	"time"

	"golang.org/x/sys/unix"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A helper's ending has what the kernel counted for the processes that were waited for: their CPU time, and the memory of the
// largest. That is a command's usage. A sandbox's comes from its cgroups, if it has any, which miss nothing.

// usageBefore is how a slot's counters stood when its sandbox began.
type usageBefore struct {
	cpu           time.Duration
	leftoverBytes int64 // which earlier sandboxes had left
	peakBytes     int64 // 0 if the peak has been reset
}

func (b *slot) beginUsage() (before usageBefore) {
	c := b.cgroups
	if c == nil {
		return before
	}
	before.cpu, _ = c.cpuUsed() // if this fails, so will the last reading
	before.leftoverBytes = b.leftoverBytes
	if b.resetPeak() != nil {
		before.peakBytes, _ = b.peakBytes()
	}
	return before
}

// resetPeak needs Linux 6.12 under v2, where it holds only for reads through the same descriptor.
func (b *slot) resetPeak() (err error) {
	if !b.cgroups.v2 {
		return b.cgroups.resetCounter(b.cgroups.memoryDir() + "/memory.max_usage_in_bytes")
	}
	if b.peak == nil {
		fd, err := openRaw(b.cgroups.memoryDir()+"/memory.peak", unix.O_RDWR)
		if err != nil {
			return err
		}
		b.peak = os.NewFile(uintptr(fd), "memory.peak")
	}
	_, err = b.peak.WriteAt([]byte("reset"), 0)
	return err
}

// closeFiles is called before the slot's cgroups are replaced or forgotten.
func (b *slot) closeFiles() {
	b.alarms.stop()
	b.peak.Close()
	b.peak = nil
}

// completeUsage is called when the sandbox has ended, and before its slot is given back.
func (p *process) completeUsage(usage *apiv1.Usage) {
	p.stalls.end()
	usage.StalledS, usage.Starved = max(p.stalls.since(nil), p.stalls.since(p.timeout)).Seconds(), p.stalls.starved(p.timeout)
	c, before := p.slot.cgroups, p.usageBefore
	if c == nil {
		return
	}
	if used, err := c.cpuUsed(); err == nil {
		usage.CpuS = (used - before.cpu).Seconds()
	}
	if peak, err := p.slot.peakBytes(); err == nil && peak > before.peakBytes {
		usage.PeakMemoryMib = max(usage.PeakMemoryMib, mib(peak-before.leftoverBytes)) // the leftovers may have been freed since
	}
}

func mib(bytes int64) float64 { return float64(bytes) / (1 << 20) }

func (c *cgroups) cpuUsed() (time.Duration, error) {
	if c.v2 {
		us, err := c.counter(c.cpuDir()+"/cpu.stat", "usage_usec ")
		return time.Duration(us) * time.Microsecond, err
	}
	ns, err := c.counter(c.dirs[c.usageAt]+"/cpuacct.usage", "")
	return time.Duration(ns), err
}

func (b *slot) peakBytes() (bytes int64, err error) {
	c := b.cgroups
	if b.peak != nil && scanAfter(b.peak, "", &bytes) {
		return bytes, nil
	}
	if c.v2 {
		return c.counter(c.memoryDir()+"/memory.peak", "") // since Linux 5.19
	}
	return c.counter(c.memoryDir()+"/memory.max_usage_in_bytes", "")
}
