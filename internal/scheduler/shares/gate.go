package shares

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// PlanEvery is how often to call Demand and Plan.
	PlanEvery = 250 * time.Millisecond
	// The rate of asking is a mean over about askedOver. A class still counts as asking for askedFor, which outlasts a client's
	// wait before it retries.
	askedOver, askedFor = 500 * time.Millisecond, 5 * time.Second
	// A tenant is light while it has no more than this part of a scheduler's creates, and so many in about half a second.
	lightCreatesPart, maxLightCreates = 0.1, 50
	// A paced class may save up so many seconds of its rate.
	burstS                                         = 0.1
	soonestRetryS, latestRetryS, cheapRefusalsPerS = 0.05, 2, 1000
)

// amounts has one number for each resource.
type amounts [3]float64

var resourceNames = [len(amounts{})]string{"sandboxes", "cpu_millis", "memory_mib"}

func amountsOf(r sandbox.Resources) amounts {
	return amounts{float64(r.Slots), float64(r.CPUMillis), float64(r.MemoryMiB)}
}

func ratesOf(perKs *apiv1.Resources) (rates amounts) {
	rates.add(amountsOf(sandbox.ResourcesOf(perKs)), 1e-3)
	return rates
}

func (a *amounts) add(b amounts, times float64) {
	for i := range a {
		a[i] += b[i] * times
	}
}

// Fleet is what the workers have published, all together.
type Fleet struct {
	Free sandbox.Resources
	Uses []*nodev1.Use
	// AsOf is when the oldest of that may have been true.
	AsOf time.Time
	// Lacks, if set, reports whether a sandbox is missing from that all the same, since its worker's news is late.
	Lacks func(sandbox.ID) bool
}

// A Gate holds one scheduler's creates to its part of the plan. It is safe for concurrent use.
type Gate struct {
	mu       sync.Mutex
	random   *rand.Rand
	accounts map[string]*account
	// schedulers is how many there were when their demand was last summed.
	schedulers          float64
	reportedAt, heardAt time.Time
	// These are for all tenants together.
	unseen     amounts   // what this scheduler has let through that no digest shows yet
	started    []started // the part of that which has been answered
	admitted   float64
	unreserved [len(amounts{})]limit
	luck       float64
	drawnAt    time.Time
}

// An account is one tenant at one scheduler.
type account struct {
	classes      [sandbox.MaxPriority + 1]class
	unseen       amounts
	admitted     float64 // halved at each report
	cap, reserve [len(amounts{})]limit
}

// A class is one priority of a tenant.
type class struct {
	asked    amounts // since the last report
	lastSize amounts
	askedAt  time.Time
	// ownPerS is what this scheduler is asked for, and othersPerS what the rest were when that was last summed.
	ownPerS, othersPerS amounts
	// steadyPerS leaves out a rise since the sum before the last. The others may not have reported theirs, and each would then
	// take itself for the only one.
	steadyPerS, summedPerS amounts

	// tallies are since the last report. Their rates are this scheduler's, and all schedulers'.
	tallies, ownTalliesPerS, talliesPerS amounts

	buckets  [len(amounts{})]bucket
	starts   bucket
	filledAt time.Time
}

// A bucket lets a create through while it has anything, and may go into debt for it.
type bucket struct {
	paced               bool
	tokens, perS, burst float64
	refusal             *apiv1.Error
}

// NewGate returns a gate that refuses nothing until it has a plan.
func NewGate(random *rand.Rand) *Gate {
	return &Gate{random: random, accounts: map[string]*account{}, schedulers: 1}
}

func (g *Gate) account(tenant string) *account {
	if g.accounts[tenant] == nil {
		g.accounts[tenant] = &account{}
	}
	return g.accounts[tenant]
}

// Admit returns a refusal, which is shared, or else nil. In that case Settle must follow.
func (g *Gate) Admit(now time.Time, spec *sandbox.Spec) *apiv1.Error {
	size := amountsOf(sandbox.FullShape(spec))
	g.mu.Lock()
	defer g.mu.Unlock()
	a := g.account(sandbox.TenantOf(spec.Run))
	c := &a.classes[spec.Priority]
	c.asked.add(size, 1)
	c.lastSize, c.askedAt = size, now
	c.fill(now)
	for i, amount := range size {
		if l := &a.cap[i]; !l.allows(amount, a.unseen[i], g.luck) {
			return l.refusal
		}
		rest := amount - a.reserve[i].covers(amount, a.unseen[i], g.luck)
		if l := &g.unreserved[i]; rest > 0 && !l.allows(rest, g.unseen[i], g.luck) {
			return l.refusal
		}
		if b := &c.buckets[i]; b.paced && b.tokens <= 0 {
			return b.refusal
		}
	}
	if c.tallies[allowed]++; c.starts.paced && c.starts.tokens <= 0 {
		return c.starts.refusal
	}
	c.starts.tokens, a.admitted, g.admitted = c.starts.tokens-1, a.admitted+1, g.admitted+1
	g.addUnseen(a, size, 1)
	c.spend(size, 1)
	return nil
}

// IsLight reports whether a spec's tenant asks this scheduler for so little, beside the others, that it need not queue behind them.
func (g *Gate) IsLight(spec *sandbox.Spec) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	a := g.account(sandbox.TenantOf(spec.Run))
	return a.admitted <= maxLightCreates && a.admitted <= lightCreatesPart*g.admitted
}

// Settle takes the answer to a create that was admitted: a fresh sandbox, its key's earlier one, or an error. fresh is nil but for the first.
func (g *Gate) Settle(now time.Time, spec *sandbox.Spec, fresh *sandbox.ID, err *apiv1.Error) {
	size, mayHaveStarted := amountsOf(sandbox.FullShape(spec)), fresh != nil || err.GetCode() == apiv1.Error_unavailable
	g.mu.Lock()
	defer g.mu.Unlock()
	a := g.account(sandbox.TenantOf(spec.Run))
	c := &a.classes[spec.Priority]
	if mayHaveStarted {
		g.started = append(g.started, started{at: now, size: size, account: a, id: fresh})
	} else {
		g.addUnseen(a, size, -1)
		c.spend(size, -1)
	}
	if fresh != nil {
		c.tallies[begun]++
	} else if err.GetCode() == apiv1.Error_refused && err.Image == nil {
		c.tallies[failed]++
	}
}

func (c *class) askedPerS(resource int) float64 { return c.ownPerS[resource] + c.othersPerS[resource] }

func (c *class) fill(now time.Time) {
	if seconds := now.Sub(c.filledAt).Seconds(); seconds > 0 {
		for i := range c.buckets {
			c.buckets[i].fill(seconds)
		}
		c.starts.fill(seconds)
		c.filledAt = now
	}
}

func (b *bucket) fill(seconds float64) { b.tokens = min(b.tokens+b.perS*seconds, b.burst) }

func (c *class) spend(size amounts, times float64) {
	for i := range c.buckets {
		c.buckets[i].tokens -= size[i] * times
	}
}

// Demand returns what this scheduler has lately been asked for.
func (g *Gate) Demand(now time.Time) (own []*nodev1.Use) {
	g.mu.Lock()
	defer g.mu.Unlock()
	seconds := min(max(now.Sub(g.reportedAt), time.Millisecond), askedFor).Seconds()
	weight := 1 - math.Exp(-seconds/askedOver.Seconds())
	g.reportedAt, g.admitted = now, g.admitted/2
	for tenant, a := range g.accounts {
		a.admitted /= 2
		for priority := range a.classes {
			c := &a.classes[priority]
			for i, old := range c.ownPerS {
				c.ownPerS[i] = old + weight*(c.asked[i]/seconds-old)
				c.ownTalliesPerS[i] += weight * (c.tallies[i]/seconds - c.ownTalliesPerS[i])
			}
			c.asked, c.tallies = amounts{}, amounts{}
			const leastPerS = 0.01 // which is only to say that it asks, and for what
			if now.Sub(c.askedAt) > askedFor {
				c.ownPerS = amounts{}
				continue
			} else if c.ownPerS[0] < leastPerS {
				c.ownPerS = amounts{}
				c.ownPerS.add(c.lastSize, leastPerS)
			}
			perKs := &apiv1.Resources{Slots: int64(c.ownPerS[0] * 1e3), CpuMillis: int64(c.ownPerS[1] * 1e3), MemoryMib: int64(c.ownPerS[2] * 1e3)}
			own = append(own, &nodev1.Use{
				Tenant: tenant, Priority: uint32(priority), AskedPerKs: perKs,
				AllowedPerKs: int64(c.ownTalliesPerS[allowed] * 1e3), StartedPerKs: int64(c.ownTalliesPerS[begun] * 1e3), FailedPerKs: int64(c.ownTalliesPerS[failed] * 1e3),
			})
		}
	}
	return own
}

// Hear takes the sum of all schedulers' demands. Without it, the gate goes on by the last.
func (g *Gate) Hear(now time.Time, all *nodev1.DemandResponse) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.schedulers, g.heardAt = float64(max(1, all.Schedulers)), now
	for _, a := range g.accounts {
		for priority := range a.classes {
			c := &a.classes[priority]
			c.talliesPerS = amounts{}
			for i, own := range c.ownPerS {
				c.othersPerS[i], c.steadyPerS[i], c.summedPerS[i] = 0, min(own, c.summedPerS[i]), own
			}
		}
	}
	for _, use := range all.Uses {
		c := &g.account(use.Tenant).classes[use.Priority]
		c.othersPerS = ratesOf(use.AskedPerKs)
		c.talliesPerS = amounts{allowed: float64(use.AllowedPerKs) / 1e3, begun: float64(use.StartedPerKs) / 1e3, failed: float64(use.FailedPerKs) / 1e3}
	}
	for _, use := range all.Own {
		g.account(use.Tenant).classes[use.Priority].othersPerS.add(ratesOf(use.AskedPerKs), -1)
	}
}

// Plan sets what the gate lets through from now on.
func (g *Gate) Plan(now time.Time, tenants []*nodev1.Tenancy_Tenant, fleet Fleet) {
	uses := map[string]*[sandbox.MaxPriority + 1]*nodev1.Use{}
	for _, t := range tenants {
		uses[t.Name] = new([sandbox.MaxPriority + 1]*nodev1.Use)
	}
	var paused sandbox.Resources
	for _, use := range fleet.Uses {
		paused.CPUMillis += use.PausedCpuMillis
		if own := uses[use.Tenant]; own != nil {
			own[use.Priority] = use
		}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.forgetSeen(fleet)
	for tenant, a := range g.accounts {
		if uses[tenant] == nil && a.unseen[0] == 0 {
			delete(g.accounts, tenant)
		}
	}
	if g.drawnAt.Before(fleet.AsOf) { // a draw for each plan would be several chances at the same room
		g.luck, g.drawnAt = 1-g.random.Float64(), now
	}
	lagS := now.Sub(fleet.AsOf).Seconds()
	for resource, free := range amountsOf(fleet.Free) {
		p := plan{free: free, paused: amountsOf(paused)[resource], fillS: min(max(leastFillS, lagsToFill*lagS), mostFillS)}
		for _, t := range tenants {
			p.stakes = append(p.stakes, g.account(t.Name).stake(resource, t, uses[t.Name][:]))
		}
		p.make()
		for i, t := range tenants {
			g.setBuckets(now, resource, t.Name, p.stakes[i])
		}
		g.setLimits(resource, tenants, p, lagS)
	}
	g.divideStarts(now, tenants)
}

func (a *account) stake(resource int, t *nodev1.Tenancy_Tenant, uses []*nodev1.Use) *stake {
	s := &stake{share: float64(t.Share), cap: amountsOf(sandbox.ResourcesOf(t.Cap))[resource], reserve: amountsOf(sandbox.ResourcesOf(t.Reserve))[resource]}
	if s.cap == 0 {
		s.cap = math.Inf(1)
	}
	var held amounts
	for _, use := range uses {
		held.add(amountsOf(sandbox.ResourcesOf(use.GetHeld())), 1)
	}
	s.most = min(s.cap, held[resource])
	for priority, use := range slices.Backward(uses) {
		class := &a.classes[priority]
		asked := class.ownPerS
		asked.add(class.othersPerS, 1)
		if use == nil && asked[0] <= 0 {
			class.buckets[resource].paced = false
			continue
		}
		c := &claim{class: class, held: amountsOf(sandbox.ResourcesOf(use.GetHeld()))[resource], freedPerS: ratesOf(use.GetFreedPerKs())[resource]}
		if asked[0] > 0 {
			c.askedPerS, c.size = asked[resource], asked[resource]/asked[0]
			s.most = max(s.most, mostWithin(amountsOf(sandbox.ResourcesOf(t.Cap)), held, asked, resource))
		}
		if class.mostlyFails() { // no room is kept for what it cannot start
			c.askedPerS = min(c.askedPerS, (growth*class.talliesPerS[begun]+floorPerS)*c.size)
		}
		s.claims = append(s.claims, c)
	}
	return s
}

// mostWithin returns how much of a resource a tenant could come to hold, with sandboxes like those that it asks for, before any cap stops it.
func mostWithin(caps, held, asked amounts, resource int) float64 {
	most := math.Inf(1)
	for capped, limit := range caps {
		if limit > 0 && capped == resource {
			most = min(most, limit)
		} else if limit > 0 && asked[capped] > 0 { // the new sandboxes may join those that it holds, or replace them
			ratio := asked[resource] / asked[capped]
			most = min(most, max(held[resource]+(limit-held[capped])*ratio, limit*ratio))
		}
	}
	return most
}

// setBuckets gives this scheduler its part of each pace.
func (g *Gate) setBuckets(now time.Time, resource int, tenant string, s *stake) {
	for _, c := range s.claims {
		part, b := c.class.ownPerS[resource]/c.class.askedPerS(resource), &c.class.buckets[resource]
		c.class.fill(now)
		if c.paced && !b.paced { // or every scheduler would start one at once
			b.tokens = -g.random.Float64() * c.size * (1 - part)
		}
		if b.paced = c.paced; b.paced {
			b.perS, b.burst = c.perS*part, c.burst*part
			b.tokens = min(b.tokens, b.burst)
			b.refusal = g.refusal(c.class.askedPerS(0), "no room is left of tenant %s's share of %s, at this priority", sandbox.NameOfTenant(tenant), resourceNames[resource])
		}
	}
}

// setLimits gives this scheduler its part of what caps and reserves leave.
func (g *Gate) setLimits(resource int, tenants []*nodev1.Tenancy_Tenant, p plan, lagS float64) {
	var all flow
	var allCreatesPerS float64
	for i, s := range p.stakes {
		a, own, createsPerS := g.accounts[tenants[i].Name], flow{}, 0.0
		for _, c := range s.claims {
			here, asked := c.class.steadyPerS[resource], c.class.askedPerS(resource)
			if g.schedulers == 1 {
				here = asked
			}
			for _, f := range []*flow{&own, &all} {
				f.askedHere, f.asked, f.freed = f.askedHere+min(here, asked)*lagS, f.asked+asked*lagS, f.freed+c.freedPerS*lagS
			}
			createsPerS += c.class.askedPerS(0)
		}
		allCreatesPerS += createsPerS
		own.freed = min(own.freed, s.cap) // which bounds the overshoot if its sandboxes stop ending
		a.cap[resource], a.reserve[resource] = limit{}, limit{}
		if !math.IsInf(s.cap, 1) {
			refusal := g.refusal(createsPerS, "tenant %s is at or near its cap of %.0f %s", sandbox.NameOfTenant(tenants[i].Name), s.cap, resourceNames[resource])
			a.cap[resource] = newLimit(s.cap-s.held(), own, g.schedulers, refusal)
		}
		if p.mayEnterAReserve(s) {
			a.reserve[resource] = newLimit(s.unusedReserve(), own, g.schedulers, nil)
		}
	}
	refusal := g.refusal(allCreatesPerS, "the fleet's free room for %s is reserved for other tenants", resourceNames[resource])
	g.unreserved[resource] = newLimit(p.free-p.paused-p.reserved, all, g.schedulers, refusal)
}

// refusal sends clients away for longer only when their retries load this scheduler. Room that comes free meanwhile lies idle.
func (g *Gate) refusal(askedPerS float64, format string, args ...any) *apiv1.Error {
	err := sandbox.Refused(format, args...)
	err.RetryAfterS = min(soonestRetryS*max(1, askedPerS/g.schedulers/cheapRefusalsPerS), latestRetryS)
	return err
}
