package shares

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// admitted counts the sandboxes that tenant a gets from one gate in 5 s, in which no worker is heard from.
func admitted(cores uint32, fleet Fleet, tenants ...*nodev1.Tenancy_Tenant) (count int) {
	g, now := NewGate(rand.New(rand.NewPCG(1, 2))), time.Unix(1e9, 0)
	spec := &sandbox.Spec{Run: "a~r", CpuMillis: 1000 * cores, MemoryMib: 512}
	fleet.Lacks = func(sandbox.ID) bool { return true }
	for range 5 * time.Second / PlanEvery {
		now = now.Add(PlanEvery)
		fleet.AsOf = now.Add(-PlanEvery)
		g.Demand(now)
		g.Plan(now, tenants, fleet)
		if g.Admit(now, spec) == nil {
			g.Settle(now, spec, &sandbox.ID{}, nil)
			count++
		}
	}
	return count
}

func cores(count float64) *apiv1.Resources { return resources(count, &load{slotsOfCPU: 1}) }

func reserving(name string, count float64) *nodev1.Tenancy_Tenant {
	return &nodev1.Tenancy_Tenant{Name: name, Share: 1, Reserve: cores(count)}
}

func TestACapHoldsWhileWorkersNewsIsLate(t *testing.T) {
	capped := &nodev1.Tenancy_Tenant{Name: "a", Share: 1, Cap: &apiv1.Resources{Slots: 10}}
	require.Equal(t, 10, admitted(1, Fleet{Free: sandbox.ResourcesOf(cores(100))}, capped))
}

func TestASandboxMayTakeItsOwnReserveAndIdleRoomTogether(t *testing.T) {
	fleet := Fleet{Free: sandbox.ResourcesOf(cores(16))}
	require.Equal(t, 1, admitted(10, fleet, reserving("a", 6), reserving("b", 6)))
	require.Zero(t, admitted(11, fleet, reserving("a", 6), reserving("b", 6)))
}

func TestRoomIsLeftForAReserveOncePausedSandboxesResume(t *testing.T) {
	fleet := Fleet{Free: sandbox.ResourcesOf(cores(16)), Uses: []*nodev1.Use{{Tenant: "a", Held: cores(6), PausedCpuMillis: 6000}}}
	require.Equal(t, 2, admitted(1, fleet, tenant("a", 1), reserving("b", 8)))
	fleet.Free, fleet.Uses = sandbox.ResourcesOf(cores(8)), append(fleet.Uses, &nodev1.Use{Tenant: "b", Held: cores(8)})
	require.Equal(t, 2, admitted(1, fleet, tenant("a", 1), reserving("b", 8)), "the reserve is in use now, and may be idle by then")
}

func TestATenantAtItsCapOfSandboxesClaimsNoMoreCPU(t *testing.T) {
	capped, other := &load{tenant: "a", perS: 250, livesS: 3600}, &load{tenant: "b", perS: 40, livesS: 0.5}
	m := model{schedulers: 1, slots: 48, lagS: 0.3, tenants: []*nodev1.Tenancy_Tenant{tenant("a", 4), tenant("b", 1)}, loads: []*load{capped, other}}
	m.tenants[0].Cap = &apiv1.Resources{Slots: 4}
	m.run(30)
	require.Greater(t, other.startsPerS(6, 30), 0.95*mean(other.offered[6:]))
}
