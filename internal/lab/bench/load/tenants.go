package load

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/lab/history"
	"github.com/swarmbox/swarmbox/internal/rpc/credentials"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// Each tenant's load is a generator of its own, with its own token. They share the first one's history and meter.

const trespassEvery, trespassTimeout = 50 * time.Millisecond, 2 * time.Second

// addTenants has shard 0 add the workload's tenants to the cluster. Every shard can work out their tokens from the operator's.
func (g *Generator) addTenants(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout*time.Duration(len(g.Workload.Tenants)))
	defer cancel()
	for i, t := range g.Workload.Tenants {
		config := g.Config
		config.Workload, config.Tag, config.OnIdle = g.Workload.OfTenant(i), history.TenantTag(g.Tag, i+1), nil
		config.Token = credentials.HashToken(g.Token + " as " + t.Name)
		if g.Shard == 0 {
			req := &apiv1.SetTenantRequest{Name: t.Name, Share: &t.Share, TokenSha256: credentials.HashToken(config.Token)}
			if _, err := g.insistent.SetTenant(ctx, req); err != nil {
				return fmt.Errorf("adding tenant %s: %w", t.Name, err)
			}
		}
		own, err := New(ctx, config)
		for err != nil && ctxtime.Sleep(ctx, pollEvery) {
			own, err = New(ctx, config)
		}
		if err != nil {
			return fmt.Errorf("as tenant %s: %w", t.Name, err)
		}
		own.meter, g.tenants = g.meter, append(g.tenants, own)
	}
	return nil
}

// trespass has one tenant after another make calls on the sandboxes of the others, until the load is over.
func (g *Generator) trespass(ctx context.Context) {
	all, rng := append([]*Generator{g}, g.tenants...), rand.New(rand.NewPCG(g.Workload.Seed, 2))
	for {
		select {
		case <-g.offered:
			return
		case <-time.After(trespassEvery):
		}
		pair := rng.Perm(len(all))
		owner, stranger := all[pair[0]], all[pair[1]].once
		_, id, ok := owner.accepted.draw(rng, 0)
		if !ok {
			continue
		} else if rng.IntN(2) == 0 {
			id = owner.accepted.newest() // which its ledger may not have heard of
		}
		ctx, cancel := context.WithTimeout(ctx, trespassTimeout)
		record := &history.Trespass{ID: id, Sent: g.Clock.Now(), Call: []string{"inspect", "kill", "get", "logs", "stats"}[rng.IntN(5)]}
		var shown *apiv1.Sandbox
		var err error
		switch record.Call {
		case "inspect":
			_, err = stranger.Inspect(ctx, id)
			record.Revealed = err == nil
		case "logs":
			err = stranger.Logs(id).Copy(ctx, io.Discard, io.Discard)
			record.Revealed = err == nil
		case "stats":
			_, err = stranger.Stats(ctx, id, 0)
			record.Revealed = err == nil
		case "kill":
			shown, err = stranger.Kill(ctx, id)
		default:
			shown, err = stranger.Get(ctx, id)
		}
		cancel()
		record.Returned, record.Hidden, record.Revealed = g.Clock.Now(), codeOf(err) == apiv1.Error_not_found, record.Revealed || shown.GetRun() != ""
		g.History.Add(record)
	}
}
