package linux

import (
	"cmp"
	"context"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// completeUsage is called when the sandbox has ended, and before its slot is given back.
func (t *teardown) completeUsage(usage *apiv1.Usage) {
	p := t.process
	p.stalls.End()
	usage.StalledS, usage.Starved = max(p.stalls.Since(nil), p.stalls.Since(p.timeout)).Seconds(), p.stalls.Starved(p.timeout)
	if p.slot.Cgroups != nil {
		_ = readUsage(p, usage) // the helper's own figures then stand
	}
}

// readUsage sets the CPU time and the peak of memory from a sandbox's cgroups.
func readUsage(p *process, usage *apiv1.Usage) error {
	c, before := p.slot.Cgroups, p.usageBefore
	used, cpuErr := c.CPUUsed()
	if cpuErr == nil {
		usage.CpuS = (used - before.CPU).Seconds()
	}
	if peak, err := c.Memory().PeakBytes(); err == nil && peak > before.PeakBytes {
		usage.PeakMemoryMib = max(usage.PeakMemoryMib, mib(peak-before.LeftoverBytes)) // the leftovers may have been freed since
	}
	return cpuErr
}

// Stats implements runtime.Process.
func (r *inspector) Stats(context.Context, string) (*apiv1.Stats, error) {
	p := r.process
	p.hostFaults.mu.Lock() // so that its slot and its disk stay its own
	defer p.hostFaults.mu.Unlock()
	if p.live.Err() != nil {
		return nil, context.Cause(p.live)
	}
	if p.slot.Cgroups == nil {
		return nil, sandbox.BadRequest("the sandbox's worker has no cgroups, so it cannot tell what the sandbox uses")
	}
	var usage apiv1.Usage
	memory := p.slot.Cgroups.Memory()
	charged, err := memory.UsedBytes()
	readAt := time.Now() // beside the reading of CPU, whose rate it gives
	if err := cmp.Or(err, readUsage(p, &usage)); err != nil {
		return nil, sandbox.Unavailable("the sandbox's cgroups cannot be read: %v", err)
	}
	used := memory.WorkingSetBytes()
	stats := &apiv1.Stats{
		ReadUs: readAt.UnixMicro(), CpuS: usage.CpuS, CpuMillis: p.cpuMillis, MemoryMib: uint32(p.memoryBytes >> 20),
		MemoryUsedMib: mib(used), CachedMib: mib(max(charged-used, 0)), PeakMemoryMib: max(usage.PeakMemoryMib, mib(used)),
	}
	if c := cmp.Or(p.container, p.upper); c != nil {
		stats.DiskUsedMib, stats.DiskMib = mib(c.Disk.HeldBytes()), c.Disk.SizeMiB
	}
	return stats, nil
}

func mib(bytes int64) float64 { return float64(bytes) / (1 << 20) }
