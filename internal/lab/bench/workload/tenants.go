package workload

import (
	"fmt"
	"regexp"
	"slices"
)

// A Tenant adds its own load of the workload's sandboxes to the phases', which are the default tenant's.
type Tenant struct {
	Name        string  `json:"name"`
	Share       uint32  `json:"share"`
	CreatesPerS float64 `json:"creates_per_s"`
	FromS       Seconds `json:"from_s"`
	// ResultBytes, if set, replaces the workload's.
	ResultBytes Distribution `json:"result_bytes,omitzero"`
}

var tenantName = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]{0,31}$`)

func (p *problems) tenants(w *Workload) {
	for i, t := range w.Tenants {
		isFirst := slices.IndexFunc(w.Tenants, func(other Tenant) bool { return other.Name == t.Name }) == i
		p.need(tenantName.MatchString(t.Name) && t.Name != "default" && isFirst, "tenants[%d].name must be a tenant's name, used once, and not default", i)
		p.need(t.CreatesPerS > 0 && t.CreatesPerS*w.Length().Seconds() <= maxCreates, "tenants[%d] must offer from 1 to %d creates", i, maxCreates)
		p.need(t.FromS >= 0 && t.FromS.Duration() < w.Length(), "tenants[%d].from_s must be within the phases", i)
		p.distribution(fmt.Sprintf("tenants[%d].result_bytes", i), t.ResultBytes, false)
	}
	p.need(w.Expect.FairWithinS == nil || *w.Expect.FairWithinS >= 0 && len(w.Tenants) > 0, "expect.fair_within_s needs tenants, and must not be negative")
}

// OfTenant returns the load of the tenant at an index. Its calls arrive as the phases' do.
func (w *Workload) OfTenant(i int) *Workload {
	own, t := *w, w.Tenants[i]
	own.Seed, own.Phases, own.Tenants, own.NetworkChangers = w.Seed+uint64(i+1)<<32, nil, nil, 0
	if t.ResultBytes.IsSet() {
		own.ResultBytes = t.ResultBytes
	}
	idle := t.FromS
	for _, phase := range w.Phases {
		waits := min(idle, phase.Seconds)
		idle, phase.Seconds, phase.CreatesPerS = idle-waits, phase.Seconds-waits, t.CreatesPerS
		own.Phases = append(own.Phases, Phase{Seconds: waits, Batch: 1}, phase)
	}
	return &own
}
