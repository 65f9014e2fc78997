package linux

import (
	"time"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
)

// SetCPURequest implements runtime.Raisable.
func (p *process) SetCPURequest(millis int64) (err error) {
	p.stalls.WhileLive(func(*cgroup.Group) { err = p.slot.SetWeight(millis) })
	return err
}

// BusyTime implements runtime.Raisable.
func (p *process) BusyTime() (used time.Duration) {
	p.stalls.WhileLive(func(c *cgroup.Group) { used, _ = c.CPUUsed() }) // the next reading may succeed
	return used + p.stalls.Since(nil)
}
