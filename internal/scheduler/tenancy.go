package scheduler

import (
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

const (
	// mapArrivesWithin is how long a map that the ledgers have takes to reach every scheduler that hears them.
	mapArrivesWithin  = 1200 * time.Millisecond
	maxRunKillsAtOnce = 16
)

// Tenants returns those of the newest map that this scheduler has.
func (s *Scheduler) Tenants() *tenants.Table { return s.tables.Of(s.Map()) }

// SetTenant implements the API.
func (s *Scheduler) SetTenant(ctx context.Context, req *apiv1.SetTenantRequest) (*apiv1.Tenant, error) {
	switch node := s.cfg.Network.Node; {
	case node == nil && (req.Name != sandbox.DefaultTenant || req.TokenSha256 != ""):
		return nil, sandbox.BadRequest("a cluster without credentials has no tokens, and so only the default tenant: see `swarmbox credentials`, or `swarmbox up --tls`")
	case node != nil && node.AdmitsHash(req.TokenSha256):
		return nil, sandbox.BadRequest("that token is an operator's")
	}
	changed, err := s.changeTenants(ctx, func(next *nodev1.ClusterMap) error { return tenants.Set(next, req) })
	if err != nil {
		return nil, err
	}
	return s.describeTenants(new(tenants.Tables).Of(changed).Named(sandbox.TenantNamed(req.Name)))[0], nil
}

// RemoveTenant kills runs even if the tenant has gone already, so that a call which failed half way can be repeated.
func (s *Scheduler) RemoveTenant(ctx context.Context, req *apiv1.RemoveTenantRequest) (*apiv1.Empty, error) {
	_, err := s.changeTenants(ctx, func(next *nodev1.ClusterMap) error { return tenants.Remove(next, req.Name) })
	if err != nil && apiv1.ErrorOf(err).Code != apiv1.Error_not_found {
		return nil, err
	}
	ctxtime.Sleep(ctx, mapArrivesWithin) // for its last creates to be published
	for cursor := sandbox.Scoped(req.Name, ""); cursor != ""; {
		page, err := s.ListRuns(ctx, &apiv1.ListRunsRequest{Cursor: cursor})
		if err != nil {
			return nil, err
		}
		var kills errgroup.Group
		kills.SetLimit(maxRunKillsAtOnce)
		for _, run := range page.Runs {
			if run.GetRunning()+run.Counts.GetRunning() > 0 {
				kills.Go(func() error {
					_, err := s.KillRun(ctx, &apiv1.KillRunRequest{Run: run.Name})
					return err
				})
			}
		}
		if err := kills.Wait(); err != nil {
			return nil, err
		}
		cursor = page.GetCursor()
	}
	return &apiv1.Empty{}, nil
}

// ListTenants implements the API.
func (s *Scheduler) ListTenants(context.Context, *apiv1.Empty) (*apiv1.Tenants, error) {
	table := s.Tenants()
	if !table.Known() {
		return nil, sandbox.Unavailable("this scheduler has yet to hear from a ledger")
	}
	return &apiv1.Tenants{Tenants: s.describeTenants(table.All()...)}, nil
}

// changeTenants edits the newest map, again if another change got there first, and waits for schedulers to have it.
func (s *Scheduler) changeTenants(ctx context.Context, edit func(*nodev1.ClusterMap) error) (*nodev1.ClusterMap, error) {
	if err := s.checkCaller(ctx); err != nil {
		return nil, err
	}
	changing, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	changed, err := s.ledgers().ChangeMap(changing, 0, edit)
	for apiv1.ErrorOf(err).GetCode() == apiv1.Error_conflict {
		if !ctxtime.Sleep(changing, rand.N(rewatchWait)) {
			return nil, sandbox.Unavailable("the cluster's map keeps changing: %v", err)
		}
		changed, err = s.ledgers().ChangeMap(changing, 0, edit)
	}
	if err == nil {
		ctxtime.Sleep(ctx, mapArrivesWithin)
	}
	return changed, err
}
