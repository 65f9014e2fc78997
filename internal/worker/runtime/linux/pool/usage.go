package pool

import "time"

// A helper's ending has what the kernel counted for the processes that were waited for: their CPU time, and the memory of the
// largest. That is a command's usage. A sandbox's comes from its cgroups, if it has any, which miss nothing.

// UsageBefore is how a slot's counters stood when its sandbox began.
type UsageBefore struct {
	CPU           time.Duration
	LeftoverBytes int64 // which earlier sandboxes had left
	PeakBytes     int64 // 0 if the peak has been reset
}

func (b *Slot) BeginUsage() (before UsageBefore) {
	c := b.Cgroups
	if c == nil {
		return before
	}
	before.CPU, _ = c.CPUUsed() // if this fails, so will the last reading
	before.LeftoverBytes = b.leftoverBytes
	if c.Memory().ResetPeak() != nil {
		before.PeakBytes, _ = c.Memory().PeakBytes()
	}
	return before
}
