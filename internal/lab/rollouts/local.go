package main

import (
	"context"
	"fmt"
	"log"
	"time"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/lab/bench/faults"
	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
	"github.com/swarmbox/swarmbox/internal/lab/history"
	"github.com/swarmbox/swarmbox/internal/lab/imagetest"
	"github.com/swarmbox/swarmbox/internal/lab/rollouts/oracle"
	"github.com/swarmbox/swarmbox/internal/lab/seaweed"
	"github.com/swarmbox/swarmbox/internal/rpc/credentials"
)

// performLocally runs a workload on a new cluster in dir.
func performLocally(ctx context.Context, w *oracle.Workload, binary, dir string) (*oracle.Record, error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	rig, err := newRig(w, binary, dir)
	if err != nil {
		return nil, err
	}
	defer rig.Close()
	anyPort := rig.ClientHost() + ":0"
	registry, err := imagetest.Listen(anyPort)
	if err != nil {
		return nil, err
	}
	defer registry.Close()
	slowStore, err := serveSlowStore(ctx, w, rig.Store, anyPort)
	if err != nil {
		return nil, err
	}
	location, _, _ := parseStore(rig.Store) // it has just been parsed
	location.RawQuery = "endpoint=http://" + slowStore
	for _, n := range rig.Role(cluster.Collector) {
		n.Command = append(n.Command, "--insecure-registry", registry.Host, "--store", location.String())
	}
	if err := rig.Start(ctx); err != nil {
		return nil, err
	}

	bed := &testBed{nodes: rig.Cluster, store: rig.Store, slowStores: []string{slowStore}}
	bed.faults = func(ctx context.Context, start time.Time) ([]oracle.Fault, error) {
		return inject(ctx, rig, start), nil
	}
	var set credentials.Set
	if rig.TLS {
		set = cluster.CredentialsIn(rig.Dir)
	}
	if err := bed.reach(rig.URLs(), set); err != nil {
		return nil, err
	}
	machine, err := serveMachine(ctx, w, bed.config, registry, share{0, 1, systemLayer}, anyPort)
	if err != nil {
		return nil, err
	}
	bed.machines = []string{machine}
	record, err := perform(ctx, w, bed)
	if record != nil {
		for _, n := range rig.Crashed() {
			record.Errors = append(record.Errors, fmt.Sprintf("%s ended by itself (%s): %s", n.Name, n.Outcome(), n.LogTail()))
		}
	}
	return record, err
}

func newRig(w *oracle.Workload, binary, dir string) (*faults.Rig, error) {
	weed, err := seaweed.Build()
	if err != nil {
		return nil, err
	}
	config := cluster.Config{Binary: binary, Dir: dir, Metrics: true, Plan: cluster.Plan{
		Cells: w.Fleet.Cells, Schedulers: w.Fleet.Schedulers, LedgersPerCell: w.Fleet.LedgersPerCell, Zones: w.Fleet.Zones, TLS: w.Tenants != nil,
		Workers: []cluster.Workers{cluster.Workers(w.Fleet.Workers[0])},
	}, Flags: map[cluster.Role][]string{cluster.Ledger: w.Fleet.LedgerFlags()}}
	return faults.NewRig(config, weed, &workload.Workload{Seed: w.Seed, Fleet: w.Fleet, Faults: w.Faults})
}

func inject(ctx context.Context, rig *faults.Rig, start time.Time) (done []oracle.Fault) {
	clock := history.NewClock(0)
	for _, outcome := range rig.Inject(ctx, clock, start, func(news string) { log.Printf("%.0f s: %s", time.Since(start).Seconds(), news) }) {
		if f := outcome.Done; outcome.Err == nil {
			done = append(done, oracle.Fault{Do: f.Do, Nodes: f.Nodes, FromS: f.From.Sub(clock.At(start)).Seconds()})
		}
	}
	return done
}
