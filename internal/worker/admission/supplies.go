package admission

import "github.com/swarmbox/swarmbox/internal/sandbox"

// Supplies are what sandboxes draw from their host. If a host runs short of one, the
// sandboxes that notice are late or lost. So a worker admits no more than could all use their requests at once.
// Otherwise a program could escape its verdict, and take its neighbours' with it.
type Supplies struct {
	CPUMillis   int64
	DiskMiB     int64
	MemoryMiB   int64
	Descriptors int64 // the worker's
	Processes   int64
	// Exhausted is a refusal, if the host is running out of something that cannot be promised.
	Exhausted string
}

func (s Supplies) plus(other Supplies) Supplies {
	return Supplies{s.CPUMillis + other.CPUMillis, s.DiskMiB + other.DiskMiB, s.MemoryMiB + other.MemoryMiB, s.Descriptors + other.Descriptors, s.Processes + other.Processes, ""}
}

// Plus returns what two sandboxes draw together.
func (s Supplies) Plus(other Supplies) Supplies { return s.plus(other) }

func (s Supplies) minus(other Supplies) Supplies {
	return Supplies{s.CPUMillis - other.CPUMillis, s.DiskMiB - other.DiskMiB, s.MemoryMiB - other.MemoryMiB, s.Descriptors - other.Descriptors, s.Processes - other.Processes, ""}
}

func (d *Desk) needs(spec *sandbox.Spec) Supplies {
	if d.cfg.Needs == nil {
		return Supplies{}
	}
	return d.cfg.Needs(spec)
}

// usableOf says how many of some free slots the host has the processes for. Every sandbox needs as many of those.
// It leaves other workers' promises out. Nothing tells this one when those end, so schedulers would go on thinking it full.
func (d *Desk) usableOf(c Conditions, slots int64) int64 {
	each := d.needs(new(sandbox.Spec)).Processes
	if each == 0 {
		return slots
	}
	return min(slots, max(c.Supplies.Processes-d.promised.Processes, 0)/each)
}

// shortage says what the host lacks for one more sandbox with these needs, if anything. It leaves them promised,
// so Admit puts that right when it has decided.
func (d *Desk) shortage(c Conditions, needs Supplies) string {
	// The promise comes before the look, so of two workers that want the same room at least one sees the other.
	d.cfg.Host.promise(d.promised.plus(needs))
	return d.lacks(c, needs)
}

// lacks is shortage without the promise.
func (d *Desk) lacks(c Conditions, needs Supplies) string {
	own, bounded := d.promised.plus(needs), d.cfg.ScratchMiB != 0
	all := own.plus(d.cfg.Host.promisedByOthers(c.Now))
	fromMarginMiB := d.borrowedMiB
	if all.MemoryMiB-d.borrowedMiB == needs.MemoryMiB { // or the largest sandbox could never start beside many idle workers
		fromMarginMiB = all.MemoryMiB
	}
	switch {
	case bounded && own.DiskMiB > d.cfg.ScratchMiB:
		return scratchIsFull
	case !bounded && needs.DiskMiB > 0 && all.DiskMiB+d.resultBytes>>20 > c.Supplies.DiskMiB:
		return DiskRefusal
	case all.CPUMillis > c.Supplies.CPUMillis:
		return cpuPromised
	case all.MemoryMiB-min(fromMarginMiB, lendableMiB(c.Supplies)) > c.Supplies.MemoryMiB:
		return memoryPromised
	case needs.Descriptors > 0 && all.Descriptors > c.Supplies.Descriptors:
		return descriptorsPromised
	case all.Processes > c.Supplies.Processes:
		return processesPromised
	}
	return ""
}
