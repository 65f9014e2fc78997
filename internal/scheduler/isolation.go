package scheduler

import (
	"cmp"
	"context"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/scheduler/dispatch"
	"github.com/swarmbox/swarmbox/internal/scheduler/tenants"
	"github.com/swarmbox/swarmbox/internal/timing"
)

// requiredIsolation is what the operator requires of the cluster, or of a create's tenant.
func (s *Scheduler) requiredIsolation(table *tenants.Table, spec *sandbox.Spec) string {
	return cmp.Or(s.cfg.RequireIsolation, table.Named(sandbox.TenantOf(spec.Run)).GetIsolation())
}

// applyPolicy adds what the operator requires to a valid create, and fails if the operator forbids it. A void one runs nothing, so it needs no isolation.
func (s *Scheduler) applyPolicy(table *tenants.Table, spec *sandbox.Spec, isVoid bool) error {
	if err := s.cfg.PermitNetwork.Permit(spec.AllowNetwork); err != nil || isVoid {
		return err
	}
	return sandbox.RequireIsolation(spec, s.requiredIsolation(table, spec))
}

// lookUpForbidden answers creates that are blocked by a policy. That may be newer than their first attempts, so each key's sandbox, if it has one, is the answer.
func (s *Scheduler) lookUpForbidden(ctx context.Context, creates []*dispatch.Create) (giveUp func()) {
	ctx, giveUp = context.WithTimeout(ctx, timing.CreateWithin)
	s.placer.Do(func() { s.placer.core.Place(creates) })
	context.AfterFunc(ctx, func() { s.placer.Do(func() { s.placer.core.GiveUp(creates) }) })
	return giveUp
}

// confirmIsolation is for creates that came before the cluster's map, and so had a table without the tenants. They could not be placed
// without it, so they wait for it here. They must be sent again if it requires more than they have.
func (s *Scheduler) confirmIsolation(ctx context.Context, table *tenants.Table, deadline time.Time, creates []*dispatch.Create) error {
	if table.Known() {
		return nil
	}
	const lookEvery = 5 * time.Millisecond
	for _, c := range creates {
		for s.Map() == nil && !s.fitsNoWorker(time.Now(), c.Spec) {
			if err := s.checkCaller(ctx); err != nil {
				return err
			}
			if left := time.Until(deadline); left <= 0 || !ctxtime.Sleep(ctx, min(left, lookEvery)) {
				return errTenantsUnknown()
			}
		}
		if s.requiredIsolation(s.Tenants(), c.Spec) != c.Spec.RequiredIsolation {
			return errTenantsUnknown()
		}
	}
	return nil
}
