package sandbox

import (
	"math/bits"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// Resources is what a worker has, or what sandboxes take.
type Resources struct {
	Slots, CPUMillis, MemoryMiB int64
}

// Shape returns what is reserved for one sandbox. Each service of a group takes a slot.
func Shape(spec *Spec) Resources {
	if spec.Group != nil {
		return groupShape(spec.Group)
	}
	return Resources{1, int64(CPURequestMillis(spec)), int64(MemoryRequestMiB(spec))}
}

// Plus returns r + o.
func (r Resources) Plus(o Resources) Resources {
	return Resources{r.Slots + o.Slots, r.CPUMillis + o.CPUMillis, r.MemoryMiB + o.MemoryMiB}
}

// Minus returns r - o.
func (r Resources) Minus(o Resources) Resources {
	return Resources{r.Slots - o.Slots, r.CPUMillis - o.CPUMillis, r.MemoryMiB - o.MemoryMiB}
}

// Fits reports whether r has room for o.
func (r Resources) Fits(o Resources) bool {
	return r.Slots >= o.Slots && r.CPUMillis >= o.CPUMillis && r.MemoryMiB >= o.MemoryMiB
}

// Holds returns how many sandboxes of one shape fit in r.
func (r Resources) Holds(shape Resources) int64 {
	return max(0, min(r.Slots/max(shape.Slots, 1), r.CPUMillis/shape.CPUMillis, r.MemoryMiB/shape.MemoryMiB))
}

// Max returns the least that has room for either.
func (r Resources) Max(o Resources) Resources {
	return Resources{max(r.Slots, o.Slots), max(r.CPUMillis, o.CPUMillis), max(r.MemoryMiB, o.MemoryMiB)}
}

// Class sorts shapes by size: those of class n take up to 2^n default sandboxes' worth of slots, CPU or memory.
func (r Resources) Class() int {
	return bits.Len64(uint64(max(0, r.Slots-1, (r.CPUMillis-1)/DefaultCPUMillis, (r.MemoryMiB-1)/DefaultMemoryMiB)))
}

// Proto returns r's form on the wire.
func (r Resources) Proto() *apiv1.Resources {
	return &apiv1.Resources{Slots: r.Slots, CpuMillis: r.CPUMillis, MemoryMib: r.MemoryMiB}
}

// ResourcesOf is the inverse of Proto.
func ResourcesOf(p *apiv1.Resources) Resources {
	return Resources{p.GetSlots(), p.GetCpuMillis(), p.GetMemoryMib()}
}
