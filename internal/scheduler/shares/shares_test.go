package shares

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A model is real gates in front of one pool of slots, which they see through digests that are lagS old.
type model struct {
	schedulers, slots int
	lagS              float64
	startsPerS        float64 // 0 for no limit
	slowEveryS        int     // if set, the hosts start a quarter as many in one second of so many
	tenants           []*nodev1.Tenancy_Tenant
	loads             []*load
}

// A load offers creates and never retries. It goes to the first so many schedulers, or to all.
type load struct {
	tenant                      string
	priority                    uint32
	perS, fromS, untilS, livesS float64
	slotsOfCPU                  uint32
	schedulers                  int
	fails                       bool

	// By second.
	offered, started, peak []float64
	held, freedPerS        float64
	refusal                string
}

func (l *load) startsPerS(from, until int) float64 { return mean(l.started[from:until]) }

func mean(counts []float64) float64 {
	return sum(counts, func(n float64) float64 { return n }) / float64(len(counts))
}

func resources(sandboxes float64, l *load) *apiv1.Resources {
	return &apiv1.Resources{Slots: int64(sandboxes), CpuMillis: int64(sandboxes * 1000 * float64(l.slotsOfCPU)), MemoryMib: int64(sandboxes * 512)}
}

func (m model) run(seconds int) {
	const stepsPerS, planSteps = 100, 25
	random, began := rand.New(rand.NewPCG(1, 2)), time.Unix(1e9, 0)
	gates, demands := make([]*Gate, m.schedulers), make([][]*nodev1.Use, m.schedulers)
	for i := range gates {
		gates[i] = NewGate(rand.New(rand.NewPCG(uint64(i), 3)))
	}
	for _, l := range m.loads {
		l.offered, l.started, l.peak, l.slotsOfCPU = make([]float64, seconds), make([]float64, seconds), make([]float64, seconds), max(l.slotsOfCPU, 1)
	}
	free := sandbox.ResourcesOf(resources(float64(m.slots), &load{slotsOfCPU: 1}))
	exits, lagSteps := map[int][]*load{}, int(m.lagS*stepsPerS)
	var digests []Fleet
	for step := -3 * stepsPerS; step < seconds*stepsPerS; step++ {
		now, second := began.Add(time.Duration(step)*time.Second/stepsPerS), step/stepsPerS
		for _, l := range exits[step] {
			l.held, l.freedPerS, free = l.held-1, l.freedPerS+1/1.5, free.Plus(sandbox.ResourcesOf(resources(1, l)))
		}
		digest := Fleet{Free: free, AsOf: now}
		for _, l := range m.loads {
			l.freedPerS *= 1 - 1/1.5/stepsPerS
			digest.Uses = append(digest.Uses, &nodev1.Use{Tenant: l.tenant, Priority: l.priority, Held: resources(l.held, l), FreedPerKs: resources(l.freedPerS*1000, l)})
		}
		digests = append(digests, digest)
		all := sandbox.Uses{}
		for _, use := range slices.Concat(demands...) {
			all.Add(use)
		}
		for i := len(digests) % planSteps; i < len(gates); i += planSteps {
			summed := &nodev1.DemandResponse{Uses: all.List(), Own: demands[i], Schedulers: uint32(len(gates))}
			demands[i] = gates[i].Demand(now)
			gates[i].Hear(now, summed)
			gates[i].Plan(now, m.tenants, digests[max(0, len(digests)-1-lagSteps)])
		}
		var arrivals []*load
		for _, l := range m.loads {
			if at := float64(step) / stepsPerS; at >= l.fromS && (l.untilS == 0 || at < l.untilS) {
				for gaps := random.ExpFloat64(); gaps < l.perS/stepsPerS; gaps += random.ExpFloat64() {
					arrivals = append(arrivals, l)
				}
			}
		}
		random.Shuffle(len(arrivals), func(i, j int) { arrivals[i], arrivals[j] = arrivals[j], arrivals[i] })
		starts := m.startsPerS / stepsPerS
		if m.slowEveryS > 0 && second%m.slowEveryS == 0 {
			starts /= 4
		}
		for _, l := range arrivals {
			spec := &sandbox.Spec{Run: sandbox.Scoped(l.tenant, "r"), Priority: l.priority, CpuMillis: 1000 * l.slotsOfCPU, MemoryMib: 512}
			gate := gates[random.IntN(cmp.Or(l.schedulers, m.schedulers))]
			l.offered[second]++
			if refusal := gate.Admit(now, spec); refusal != nil {
				l.refusal = refusal.Message
				continue
			}
			if l.fails || !free.Fits(sandbox.Shape(spec)) || m.startsPerS > 0 && starts < 1 {
				gate.Settle(now, spec, nil, sandbox.Refused("no"))
			} else {
				gate.Settle(now, spec, &sandbox.ID{}, nil)
				starts--
				l.started[second]++
				l.held, free = l.held+1, free.Minus(sandbox.Shape(spec))
				end := step + 1 + int(random.ExpFloat64()*l.livesS*stepsPerS)
				exits[end] = append(exits[end], l)
			}
		}
		for _, l := range m.loads {
			l.peak[max(second, 0)] = max(l.peak[max(second, 0)], l.held)
		}
	}
}

func tenant(name string, share uint32) *nodev1.Tenancy_Tenant {
	return &nodev1.Tenancy_Tenant{Name: name, Share: share}
}

// eachCluster runs a test with few schedulers and a fresh view, and with more and the stale view of a large cell.
func eachCluster(t *testing.T, test func(*testing.T, model)) {
	for name, m := range map[string]model{"fresh": {schedulers: 6, lagS: 0.3}, "stale": {schedulers: 25, lagS: 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m.slots, m.tenants = 3000, []*nodev1.Tenancy_Tenant{tenant("a", 1), tenant("b", 1), tenant("c", 1)}
			test(t, m)
		})
	}
}

func TestStartsFollowTheSharesWithin5s(t *testing.T) {
	eachCluster(t, func(t *testing.T, m model) {
		flood, double := &load{tenant: "a", perS: 3750, livesS: 4}, &load{tenant: "b", perS: 750, fromS: 10, livesS: 4, schedulers: 2}
		small := &load{tenant: "c", perS: 20, fromS: 5, livesS: 4}
		m.tenants[1].Share, m.loads = 2, []*load{flood, double, small}
		m.run(30)
		for from := 15; from <= 25; from++ {
			require.InEpsilon(t, 2, double.startsPerS(from, from+5)/flood.startsPerS(from, from+5), 0.15, "from second %d", from)
		}
		t.Log(mean(flood.peak[15:]), mean(double.peak[15:]), mean(small.peak[15:]), small.startsPerS(10, 30)/mean(small.offered[10:]))
		require.Greater(t, small.startsPerS(10, 30), 0.97*mean(small.offered[10:]))
		require.Greater(t, mean(flood.peak[15:])+mean(double.peak[15:])+mean(small.peak[15:]), 0.93*3000)
	})
}

func TestLongSandboxesTakeOnlyTheirShareOfTheRoom(t *testing.T) {
	eachCluster(t, func(t *testing.T, m model) {
		short, long := &load{tenant: "a", perS: 3000, livesS: 2}, &load{tenant: "b", perS: 1000, fromS: 5, livesS: 3600, slotsOfCPU: 4}
		m.loads = []*load{short, long}
		m.run(30)
		t.Log(mean(short.peak[20:]), long.held)
		require.InEpsilon(t, 1500/4, long.held, 0.25)
		require.InEpsilon(t, 1500, mean(short.peak[20:]), 0.25)
	})
}

func TestATenantAloneIsNeverRefused(t *testing.T) {
	eachCluster(t, func(t *testing.T, m model) {
		m.loads = []*load{{tenant: "a", perS: 3000, livesS: 4}}
		m.run(5)
		require.Empty(t, m.loads[0].refusal)
	})
}

func TestACapIsExceededByAboutOneSandboxForEachScheduler(t *testing.T) {
	eachCluster(t, func(t *testing.T, m model) {
		if m.lagS == 1 {
			m.schedulers = 300
		}
		m.tenants = m.tenants[:1]
		for _, l := range []*load{{perS: 8000, livesS: 3600}, {perS: 2000, livesS: 4}, {perS: 2000, livesS: 3600, schedulers: 1}} {
			l.tenant, m.loads, m.tenants[0].Cap = "a", []*load{l}, &apiv1.Resources{Slots: 1000}
			m.run(12)
			t.Logf("%.0f a second for %.0f s through %d: %v", l.perS, l.livesS, l.schedulers, l.peak)
			require.LessOrEqual(t, slices.Max(l.peak), float64(1000+m.schedulers))
			require.Greater(t, mean(l.peak[8:]), float64(950-m.schedulers/2))
			require.Contains(t, l.refusal, "cap of 1000 sandboxes")
		}
	})
}

func TestAReserveIsLeftFree(t *testing.T) {
	eachCluster(t, func(t *testing.T, m model) {
		flood, other := &load{tenant: "a", perS: 3000, livesS: 3600}, &load{tenant: "c", perS: 3000, livesS: 3600}
		owner := &load{tenant: "b", perS: 2000, fromS: 8, livesS: 3600}
		m.tenants[1].Reserve, m.loads = &apiv1.Resources{Slots: 2000, CpuMillis: 2000 * 1000, MemoryMib: 2000 * 512}, []*load{flood, other, owner}
		m.run(10)
		t.Log(flood.peak, other.peak, owner.peak)
		require.InEpsilon(t, 1000, flood.held+other.held, 0.1)
		require.InEpsilon(t, 2000, owner.held, 0.05)
	})
}

func TestAPriorityTakesItsOwnTenantsRoomAndNoOthers(t *testing.T) {
	eachCluster(t, func(t *testing.T, m model) {
		low, high := &load{tenant: "a", perS: 2000, livesS: 4}, &load{tenant: "a", priority: 5, perS: 250, fromS: 8, livesS: 4, schedulers: 1}
		other := &load{tenant: "b", perS: 2000, livesS: 4}
		m.loads = []*load{low, high, other}
		m.run(25)
		t.Log(low.startsPerS(13, 25), high.startsPerS(13, 25), other.startsPerS(13, 25))
		require.Greater(t, high.startsPerS(13, 25), 0.9*250)
		require.InEpsilon(t, low.startsPerS(13, 25)+high.startsPerS(13, 25), other.startsPerS(13, 25), 0.15)
	})
}

func TestOnATinyFleetAPatientClientGetsTheNextSlot(t *testing.T) {
	flood, patient := &load{tenant: "a", perS: 500, livesS: 40}, &load{tenant: "b", perS: 1, fromS: 2, livesS: 3600}
	model{schedulers: 2, slots: 8, lagS: 0.3, tenants: []*nodev1.Tenancy_Tenant{tenant("a", 1), tenant("b", 1)}, loads: []*load{flood, patient}}.run(120)
	t.Log(flood.peak, patient.peak)
	require.InDelta(t, 4, patient.held, 1)
}

func TestHostsThatCanStartNoMoreAreSharedToo(t *testing.T) {
	eachCluster(t, func(t *testing.T, m model) {
		flood, second := &load{tenant: "a", perS: 10_000, livesS: 0.1}, &load{tenant: "b", perS: 1500, fromS: 3, livesS: 0.1, schedulers: 1}
		m.slots, m.startsPerS, m.loads = 100_000, 2000, []*load{flood, second}
		m.run(13)
		t.Log(flood.started, second.started)
		require.InEpsilon(t, 1000, flood.startsPerS(8, 13), 0.1)
		require.InEpsilon(t, 1000, second.startsPerS(8, 13), 0.1)
	})
}

func TestATenantWhoseCreatesAllFailSlowsNoOther(t *testing.T) {
	eachCluster(t, func(t *testing.T, m model) {
		sound, hopeless := &load{tenant: "a", perS: 2000, livesS: 1}, &load{tenant: "b", perS: 2000, fails: true}
		m.loads = []*load{sound, hopeless}
		m.run(15)
		t.Log(sound.started)
		require.Greater(t, sound.startsPerS(10, 15), 0.9*2000)
	})
}

func TestOnASmallFleetALightTenantIsSeldomRefused(t *testing.T) {
	flood, light := &load{tenant: "a", perS: 80, livesS: 4}, &load{tenant: "b", perS: 3, livesS: 4}
	model{schedulers: 3, slots: 80, lagS: 0.3, tenants: []*nodev1.Tenancy_Tenant{tenant("a", 1), tenant("b", 1)}, loads: []*load{flood, light}}.run(200)
	t.Log(mean(flood.peak), mean(light.peak), mean(light.started)/mean(light.offered))
	require.Greater(t, mean(light.started), 0.95*mean(light.offered))
}

// BenchmarkGate is what tenants add to a create at its scheduler.
func BenchmarkGate(b *testing.B) {
	g, spec := NewGate(rand.New(rand.NewPCG(1, 2))), &sandbox.Spec{Run: "a~r", CpuMillis: 1000, MemoryMib: 512}
	for b.Loop() {
		_ = g.Admit(time.Now(), spec)
		g.IsLight(spec)
		g.Settle(time.Now(), spec, &sandbox.ID{}, nil)
	}
}
