package scheduler

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/scheduler/dispatch"
	"github.com/swarmbox/swarmbox/internal/scheduler/shares"
	"github.com/swarmbox/swarmbox/internal/scheduler/tenants"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const demandTimeout = time.Second

// sharing is the I/O of package shares. It does nothing in a cluster that has no tenants.
type sharing struct {
	gate *shares.Gate
	// planned is the table that the gate last had, and demand the latest sum of what all schedulers are asked for.
	planned atomic.Pointer[tenants.Table]
	demand  atomic.Pointer[nodev1.DemandResponse]
}

// holdToShares blocks the creates that would take their tenants past a share, a cap or another's reserve. It answers
// those that need no look-up, so that a flood of them delays nobody, and returns the rest.
func (s *Scheduler) holdToShares(creates []*dispatch.Create) []*dispatch.Create {
	table := s.Tenants()
	if !table.InUse() {
		return creates
	}
	if s.sharing.planned.Load() != table { // a new tenant's cap holds from its first create
		s.planShares()
	}
	now, rest := time.Now(), creates[:0]
	for _, c := range creates {
		if s.fitsNoWorker(now, c.Spec) { // which it is about to be told, and for which no room must be kept
			rest = append(rest, c)
			continue
		}
		if c.Blocked == nil {
			c.Blocked = table.CheckCreate(c.Spec)
		}
		if c.Blocked == nil {
			c.Blocked = s.sharing.gate.Admit(now, c.Spec)
		}
		if done := c.Done; c.Blocked == nil {
			c.Light = s.sharing.gate.IsLight(c.Spec)
			c.Done = func() {
				var fresh *sandbox.ID
				if c.Fresh {
					fresh = new(sandbox.IDOf(c.Winner.GetId()))
				}
				s.sharing.gate.Settle(time.Now(), c.Spec, fresh, c.Error)
				done()
			}
		} else if c.FirstAttempt {
			c.Error = c.Blocked.CloneVT()
			done()
			continue
		}
		rest = append(rest, c)
	}
	return rest
}

func (s *Scheduler) fitsNoWorker(now time.Time, spec *sandbox.Spec) bool {
	return sandbox.Shape(spec).Class() > 0 && s.view.CannotRefuse(now, spec).GetCode() == apiv1.Error_bad_request
}

func (s *Scheduler) planShares() {
	now, table := time.Now(), s.Tenants()
	lacks := s.view.Unpublished() // first, so that it is no newer than the uses
	free, uses, asOf := s.view.Uses(now)
	s.sharing.gate.Plan(now, table.All(), shares.Fleet{Free: free, Uses: uses, AsOf: asOf, Lacks: lacks})
	s.sharing.planned.Store(table)
}

// keepSharing runs until ctx ends. Plans do not wait for a ledger that is slow to sum the demand.
func (s *Scheduler) keepSharing(ctx context.Context) {
	id := rand.Uint64()
	var loops sync.WaitGroup
	for _, step := range []func(){s.planShares, func() { s.exchangeDemand(ctx, id) }} {
		loops.Go(func() {
			for range (env.Env{}).Ticks(ctx, shares.PlanEvery) {
				if s.Tenants().InUse() {
					step()
				}
			}
		})
	}
	loops.Wait()
}

// exchangeDemand meets the other schedulers at the leader of the first cell that it hears. If a partition divides them,
// each side plans as if it were alone.
func (s *Scheduler) exchangeDemand(ctx context.Context, id uint64) {
	req := &nodev1.DemandRequest{Scheduler: id, Uses: s.sharing.gate.Demand(time.Now())}
	cell, leader := s.view.FirstLeader(time.Now())
	if leader == "" {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, demandTimeout)
	defer cancel()
	if all, err := nodev1.NewLedgerClient(s.peers.Conn(rpc.Target{Address: leader, Cell: cell})).Demand(ctx, req); err == nil {
		s.sharing.gate.Hear(time.Now(), all)
		s.sharing.demand.Store(all)
	}
}

// describeTenants adds their use to their settings.
func (s *Scheduler) describeTenants(some ...*nodev1.Tenancy_Tenant) (described []*apiv1.Tenant) {
	_, held, _ := s.view.Uses(time.Now())
	byTenant := sandbox.Uses{}
	for _, use := range slices.Concat(held, s.sharing.demand.Load().GetUses()) {
		byTenant.Add(&nodev1.Use{Tenant: use.Tenant, Held: use.Held, FreedPerKs: use.FreedPerKs, AskedPerKs: use.AskedPerKs})
	}
	for _, tenant := range some {
		t, use := tenants.Describe(tenant), byTenant[sandbox.Class{Tenant: tenant.Name}]
		t.Held = sandbox.ResourcesOf(use.GetHeld()).Proto()
		t.CreatesPerS, t.ExitsPerS = float64(use.GetAskedPerKs().GetSlots())/1e3, float64(use.GetFreedPerKs().GetSlots())/1e3
		described = append(described, t)
	}
	return described
}
