package admission

import "github.com/swarmbox/swarmbox/internal/sandbox"

// Generations are the other processes of a worker that is being upgraded. They share its capacity. Neither method waits.
type Generations interface {
	// Hold says how much this one has in all.
	Hold(sandbox.Holding)
	HeldByOthers() sandbox.Holding
}

// beside tells the other generations that this one holds so much more, and returns what they do.
// The claim comes before the look, so of two that want the same room at least one sees the other. The next call replaces it.
func (d *Desk) beside(more sandbox.Resources, moreScratchMiB int64) sandbox.Holding {
	if d.cfg.Generations == nil {
		return sandbox.Holding{}
	}
	d.cfg.Generations.Hold(sandbox.Holding{Resources: d.used.Plus(more), AwaitedCPUMillis: d.awaitedCPU, ScratchMiB: d.promised.DiskMiB + moreScratchMiB})
	return d.cfg.Generations.HeldByOthers()
}

// roomFor returns the capacity that no generation holds, and claims a shape from it until the next call.
func (d *Desk) roomFor(shape sandbox.Resources) sandbox.Resources {
	return d.cfg.Capacity.Minus(d.used).Minus(d.beside(shape, 0).Resources)
}

// room also brings the other generations up to date.
func (d *Desk) room() sandbox.Resources { return d.roomFor(sandbox.Resources{}) }

// cpuCapacity leaves out what other generations await, or two resumes could each wait for the other.
func (d *Desk) cpuCapacity() int64 {
	others := d.beside(sandbox.Resources{}, 0)
	return d.cfg.Capacity.CPUMillis - others.CPUMillis + others.AwaitedCPUMillis
}

// crowdsScratch is true if a disk of this size would take all generations together over Config.ScratchMiB.
func (d *Desk) crowdsScratch(shape sandbox.Resources, diskMiB int64) bool {
	return d.cfg.ScratchMiB != 0 && diskMiB > 0 && d.promised.DiskMiB+diskMiB+d.beside(shape, diskMiB).ScratchMiB > d.cfg.ScratchMiB
}
