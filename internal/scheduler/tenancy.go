package scheduler

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/scheduler/tenants"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const maxRunKillsAtOnce = 16

// Tenants returns those of the newest map that this scheduler has.
func (s *Scheduler) Tenants() *tenants.Table { return s.tables.Of(s.Map()) }

func errTenantsUnknown() *apiv1.Error {
	return sandbox.Unavailable("this scheduler has yet to hear the present tenants from a ledger")
}

// doubtsToken reports whether a caller's token may have been revoked unheard.
func (s *Scheduler) doubtsToken(ctx context.Context) bool {
	return !tenants.CallerOf(ctx).IsOperator() && s.Tenants().MayBeOutdated()
}

// SetTenant implements the API.
func (s *Scheduler) SetTenant(ctx context.Context, req *apiv1.SetTenantRequest) (*apiv1.Tenant, error) {
	switch node := s.cfg.Network.Node; {
	case node == nil && (req.Name != sandbox.DefaultTenant || req.TokenSha256 != ""):
		return nil, sandbox.BadRequest("a cluster without credentials has no tokens, and so only the default tenant: see `swarmbox credentials`, or `swarmbox up --tls`")
	case node != nil && node.AdmitsHash(req.TokenSha256):
		return nil, sandbox.BadRequest("that token is an operator's")
	}
	changed, err := s.changeTenants(ctx, req, func(next *nodev1.ClusterMap) error { return tenants.Set(next, req) })
	if err != nil {
		return nil, err
	}
	tenant := tenants.In(changed, req.Name)
	if tenant == nil {
		return nil, sandbox.NotFound("an earlier copy of this call took effect, and the tenant has been removed since")
	}
	return s.describeTenants(tenant)[0], nil
}

// RemoveTenant kills runs even if the tenant has gone already, so that a call which failed half way can be repeated.
func (s *Scheduler) RemoveTenant(ctx context.Context, req *apiv1.RemoveTenantRequest) (*apiv1.Empty, error) {
	var read *nodev1.ClusterMap
	changed, err := s.changeTenants(ctx, req, func(next *nodev1.ClusterMap) error {
		read = next
		return tenants.Remove(next, req.Name)
	})
	if err != nil && apiv1.ErrorOf(err).Code != apiv1.Error_not_found {
		return nil, err
	}
	if tenants.In(changed, req.Name) != nil { // this is a late copy, and the name is in use again
		return &apiv1.Empty{}, nil
	}
	tenant, recorded := tenants.LastRemoved(cmp.Or(changed, read), req.Name)
	if err = s.killListedRuns(ctx, tenant); err == nil && recorded {
		// Workers kill the tenant's sandboxes once they have the map. This waits for that, even for those that were never published.
		_, err = withAllCells(ctx, s.checkCellsLater, s.killRun, &apiv1.KillRunRequest{Run: sandbox.AllRunsOf(tenant)})
	}
	return &apiv1.Empty{}, err
}

// killListedRuns also ends their pauses, of which a cell has only so many.
func (s *Scheduler) killListedRuns(ctx context.Context, tenant string) error {
	for cursor := sandbox.Scoped(tenant, ""); cursor != ""; {
		page, err := s.ListRuns(ctx, &apiv1.ListRunsRequest{Cursor: cursor})
		if err != nil {
			return err
		}
		var kills errgroup.Group
		kills.SetLimit(maxRunKillsAtOnce)
		for _, run := range page.Runs {
			if run.GetRunning()+run.Counts.GetRunning() > 0 || run.GetPaused() {
				kills.Go(func() error {
					_, err := s.KillRun(ctx, &apiv1.KillRunRequest{Run: run.Name})
					return err
				})
			}
		}
		if err := kills.Wait(); err != nil {
			return err
		}
		cursor = page.GetCursor()
	}
	return nil
}

// ListTenants implements the API.
func (s *Scheduler) ListTenants(context.Context, *apiv1.Empty) (*apiv1.Tenants, error) {
	table := s.Tenants()
	if table.MayBeOutdated() {
		return nil, errTenantsUnknown()
	}
	return &apiv1.Tenants{Tenants: s.describeTenants(table.All()...), Version: new(table.Version())}, nil
}

// changeTenants edits the newest map, again if another change got there first, and waits for schedulers to have it.
func (s *Scheduler) changeTenants(ctx context.Context, call tenants.Call, edit func(*nodev1.ClusterMap) error) (*nodev1.ClusterMap, error) {
	if err := s.checkCaller(ctx); err != nil {
		return nil, err
	}
	changing, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var refusal error
	held := s.Map()
	editOnce := func(next *nodev1.ClusterMap) error {
		restoreTenants(next, held)
		refusal = tenants.Once(next, call, func() error { return edit(next) })
		return refusal
	}
	changed, err := s.ledgers().ChangeMap(changing, 0, editOnce)
	for refusal == nil && apiv1.ErrorOf(err).GetCode() == apiv1.Error_conflict {
		if !ctxtime.Sleep(changing, rand.N(rewatchWait)) {
			return nil, sandbox.Unavailable("the cluster's map keeps changing: %v", err)
		}
		changed, err = s.ledgers().ChangeMap(changing, 0, editOnce)
	}
	if err == nil {
		ctxtime.Sleep(ctx, tenants.MapArrivesWithin)
	}
	return changed, err
}

// restoreTenants gives the next map the tenants of one that was held before that was begun, if a repair has taken the ledger's back.
func restoreTenants(next, held *nodev1.ClusterMap) (wasLost bool) {
	if wasLost = held.GetTenancy() != nil && held.Id == next.Id && held.Version >= next.Version; wasLost {
		next.Tenancy = held.Tenancy.CloneVT()
	}
	return wasLost
}

// offerTenants is for a cell that makes the maps, and has sent an older one than this scheduler's. Its replica may only be behind.
func (s *Scheduler) offerTenants(ctx context.Context) {
	held := s.Map()
	for again := held.GetTenancy() != nil; again; {
		_, err := s.ledgers().ChangeMap(ctx, 0, func(next *nodev1.ClusterMap) error {
			if !restoreTenants(next, held) {
				return sandbox.Conflict("the map is no older than this scheduler's")
			}
			return nil
		})
		again = apiv1.ErrorOf(err).GetRetryable() && ctxtime.Sleep(ctx, time.Second)
	}
}

// confirmTenants stands in for digests. A ledger whose disks hang sends none, but it still answers reads, and its sandboxes live on.
func (s *Scheduler) confirmTenants(ctx context.Context) {
	for range ctxtime.Ticks(ctx, time.Second) {
		if now := time.Now(); s.Tenants().InUse() && !s.view.HearsAny(now) && s.confirmCells(ctx) == nil {
			s.tables.Confirm(now)
		}
	}
}
