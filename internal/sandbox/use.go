package sandbox

import (
	"cmp"
	"maps"
	"slices"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// MaxPriority bounds a create's priority.
const MaxPriority = 9

// SettledModulus keeps each worker's mark in a digest to two bytes.
const SettledModulus = 1 << 14

// A Class is the sandboxes of one tenant that have one priority. A full fleet is divided among classes.
type Class struct {
	Tenant   string
	Priority uint32
}

// ClassOf returns a spec's class.
func ClassOf(spec *Spec) Class { return Class{TenantOf(spec.Run), spec.Priority} }

// Uses sums what several nodes say of each class.
type Uses map[Class]*nodev1.Use

// Add leaves its argument unchanged.
func (u Uses) Add(use *nodev1.Use) {
	class := Class{use.GetTenant(), min(use.GetPriority(), MaxPriority)}
	total := u[class]
	if total == nil {
		total = &nodev1.Use{Tenant: class.Tenant, Priority: class.Priority}
		u[class] = total
	}
	addTo(&total.Held, use.GetHeld())
	addTo(&total.FreedPerKs, use.GetFreedPerKs())
	addTo(&total.AskedPerKs, use.GetAskedPerKs())
	add(&total.PausedCpuMillis, use.GetPausedCpuMillis())
	add(&total.AllowedPerKs, use.GetAllowedPerKs())
	add(&total.StartedPerKs, use.GetStartedPerKs())
	add(&total.FailedPerKs, use.GetFailedPerKs())
}

// add keeps a sum positive and finite, whatever a node says.
func add(to *int64, amount int64) {
	const most = 1 << 60
	*to = min(*to+min(max(amount, 0), most), most)
}

func addTo(total **apiv1.Resources, more *apiv1.Resources) {
	if more == nil {
		return
	}
	if *total == nil {
		*total = &apiv1.Resources{}
	}
	add(&(*total).Slots, more.Slots)
	add(&(*total).CpuMillis, more.CpuMillis)
	add(&(*total).MemoryMib, more.MemoryMib)
}

// List returns the sums in order.
func (u Uses) List() []*nodev1.Use {
	return slices.SortedFunc(maps.Values(u), func(a, b *nodev1.Use) int {
		return cmp.Or(cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.Priority, b.Priority))
	})
}
