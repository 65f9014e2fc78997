package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/lab/rollouts/oracle"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// Two tenants of equal shares compete for the room that the trainer leaves. The trainer's own share is so large that it is not displaced.

var rivals = [...]string{"flood", "second"}

const (
	trainersShare = 100
	// The rivals' sandboxes live for rivalLifeS on average. The second comes secondAfterS after the flood, and is measured in windows of windowS.
	rivalLifeS, secondAfterS, windowS = 1.0, 5, 5
)

// A stay is one sandbox of a rival.
type stay struct{ fromS, lifeS float64 }

// flood records the second tenant's shares.
func (r *run) flood(ctx context.Context, api *client.Client) error {
	if _, err := api.SetTenant(ctx, &apiv1.SetTenantRequest{Name: sandbox.DefaultTenant, Share: new(uint32(trainersShare))}); err != nil {
		return err
	}
	var stays [len(rivals)][]stay
	var errs [len(rivals)]error
	together(len(rivals), func(i int) {
		stays[i], errs[i] = r.compete(ctx, api, rivals[i], r.Tenants.FromS+float64(i*secondAfterS))
	})
	for from := r.Tenants.FromS + secondAfterS + windowS; from+windowS <= r.Tenants.FromS+r.Tenants.ForS; from += windowS {
		var starts, room [len(rivals)]float64
		for i := range rivals {
			for _, s := range stays[i] {
				if from <= s.fromS && s.fromS < from+windowS {
					starts[i], room[i] = starts[i]+1, room[i]+s.lifeS
				}
			}
		}
		share := oracle.Share{Starts: starts[1] / max(1, starts[0]+starts[1]), Room: room[1] / max(1, room[0]+room[1])}
		r.note(func() { r.record.Shares = append(r.record.Shares, share) })
	}
	return errors.Join(errs[:]...)
}

// compete adds a tenant, which asks for flood_factor times the rate that the room can take, and does not retry a refusal.
func (r *run) compete(ctx context.Context, operator *client.Client, name string, fromS float64) (stays []stay, err error) {
	config, req := r.config, &apiv1.SetTenantRequest{Name: name}
	config.Token, req.TokenSha256 = client.NewToken()
	config.RetryRefusedFor = -1
	if _, err := operator.SetTenant(ctx, req); err != nil {
		return nil, err
	}
	api, err := client.New(config)
	if err != nil {
		return nil, err
	}
	defer api.Close()
	group, shape := r.Fleet.Workers[0], sandbox.Shape(r.template)
	each := sandbox.Resources{Slots: int64(group.Slots), CPUMillis: int64(group.CPUMillis), MemoryMiB: int64(group.MemoryMiB)}
	perS := r.Tenants.FloodFactor * float64(max(1, group.Count*int(each.Holds(shape))-r.Density.Live)) / rivalLifeS
	var calls sync.WaitGroup
	for at := fromS; at < r.Tenants.FromS+r.Tenants.ForS && r.sleepUntil(ctx, at) == nil; at += rand.ExpFloat64() / perS {
		calls.Go(func() {
			lifeS := rivalLifeS * (0.5 + rand.Float64())
			_, err := api.Create(ctx, &apiv1.CreateRequest{Idle: true, TimeoutS: lifeS, CpuMillis: uint32(shape.CPUMillis), MemoryMib: uint32(shape.MemoryMiB)})
			if err == nil {
				r.note(func() { stays = append(stays, stay{r.now(), lifeS}) })
			} else if !errors.Is(err, client.ErrRefused) {
				r.complain(fmt.Errorf("tenant %s: %w", name, err))
			}
		})
	}
	calls.Wait()
	return stays, nil
}
