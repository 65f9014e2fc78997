package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
	"github.com/swarmbox/swarmbox/internal/lab/history"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// victims returns whom the workload's ith fault hits.
func (r *Rig) victims(ctx context.Context, i int) ([]*target, error) {
	f := r.faults[i]
	if f.Reshapes() {
		return r.reshaped(i)
	}
	candidates := r.candidates(f)
	if f.Among != "" {
		onDuty, err := r.onDuty(ctx)
		if err != nil {
			return nil, fmt.Errorf("finding the %s: %w", f.Among, err)
		}
		wanted := f.Among == workload.Witnesses || f.Among == workload.Leaders
		candidates = slices.DeleteFunc(candidates, func(t *target) bool { return (onDuty[t.name] || onDuty[t.address]) != wanted })
	}
	switch {
	case len(candidates) == 0 && f.Role == workload.Store:
		return nil, errors.New("the store is not one that this run started")
	case len(candidates) < max(1, f.Count):
		return nil, fmt.Errorf("there are only %d such nodes", len(candidates))
	}
	return workload.Draw(r.seed, i, f, candidates), nil
}

// candidates returns the targets that fit a fault, whatever their duties.
func (r *Rig) candidates(f workload.Fault) (fit []*target) {
	for _, t := range r.targets {
		hasRole := t.role == f.Role || f.Role == workload.All && t.role != workload.Store
		inCell := f.Cell == nil || *f.Cell == t.cell && t.role != workload.Scheduler
		inZone := f.Zone == nil || *f.Zone == t.zone
		if hasRole && inCell && inZone && (len(f.Names) == 0 || slices.Contains(f.Names, t.name)) {
			fit = append(fit, t)
		}
	}
	return fit
}

// onDuty returns the names or addresses of the witnesses and of the ledgers' leaders, as the first
// scheduler that answers sees them.
func (r *Rig) onDuty(ctx context.Context) (_ map[string]bool, err error) {
	for _, scheduler := range r.Role(cluster.Scheduler) {
		var fleet *apiv1.Fleet
		fleet, err = r.askFleet(ctx, scheduler.Address)
		if err != nil {
			continue
		}
		onDuty := map[string]bool{}
		for _, cell := range fleet.Cells {
			onDuty[cell.Leader] = true
		}
		for _, worker := range fleet.Workers {
			name := history.FirstGeneration(worker.Name)
			onDuty[name] = onDuty[name] || worker.Witness
		}
		return onDuty, nil
	}
	return nil, err
}

func (r *Rig) askFleet(ctx context.Context, address string) (*apiv1.Fleet, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	conn := r.Network.DialPublic(address)
	defer conn.Close()
	return apiv1.NewSwarmboxClient(conn).GetFleet(ctx, &apiv1.GetFleetRequest{})
}
