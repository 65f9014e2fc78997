package admission

import "github.com/swarmbox/swarmbox/internal/sandbox"

// Supplies are what sandboxes draw from their host, besides CPU and memory. If a host runs short of one, the
// sandboxes that notice are lost. So a worker admits no more than could all go to their limits at once.
// Otherwise a program could escape its verdict, and take its neighbours' with it.
type Supplies struct {
	DiskMiB     int64
	Descriptors int64 // the worker's
	Processes   int64
}

func (s Supplies) plus(other Supplies) Supplies {
	return Supplies{s.DiskMiB + other.DiskMiB, s.Descriptors + other.Descriptors, s.Processes + other.Processes}
}

func (s Supplies) minus(other Supplies) Supplies {
	return Supplies{s.DiskMiB - other.DiskMiB, s.Descriptors - other.Descriptors, s.Processes - other.Processes}
}

func (d *Desk) needs(spec *sandbox.Spec) Supplies {
	if d.cfg.Needs == nil {
		return Supplies{}
	}
	return d.cfg.Needs(spec)
}

// usableOf says how many of some free slots the host has the processes for. Every sandbox needs as many of those.
func (d *Desk) usableOf(c Conditions, slots int64) int64 {
	each := d.needs(new(sandbox.Spec)).Processes
	if each == 0 {
		return slots
	}
	return min(slots, max(c.Supplies.Processes-d.promised.Processes, 0)/each)
}

// shortage says what the host lacks for one more sandbox with these needs, if anything.
func (d *Desk) shortage(c Conditions, needs Supplies) string {
	all, bounded := d.promised.plus(needs), d.cfg.ScratchMiB != 0
	switch {
	case bounded && all.DiskMiB > d.cfg.ScratchMiB:
		return "its scratch space is full"
	case !bounded && needs.DiskMiB > 0 && all.DiskMiB+d.resultBytes>>20 > c.Supplies.DiskMiB:
		return "its disk has too little free room for that disk_mib"
	case needs.Descriptors > 0 && all.Descriptors > c.Supplies.Descriptors:
		return "its ulimit -n is too low for another sandbox with an image or a network"
	case all.Processes > c.Supplies.Processes:
		return "its host's limit on processes is too low for another sandbox"
	}
	return ""
}
