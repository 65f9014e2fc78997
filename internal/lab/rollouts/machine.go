package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/lab/imagetest"
	"github.com/swarmbox/swarmbox/internal/lab/rollouts/oracle"
)

const cataloguePath, countersPath = "/catalogue", "/counters"

// counters are a machine's totals since it booted.
type counters struct {
	BusyS, StolenS           float64
	SwapBytes, SwapUsedBytes float64
}

func readCounters() (counters, error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return counters{}, err
	}
	stat, statErr := fs.Stat()
	memory, memoryErr := fs.Meminfo()
	if err := errors.Join(statErr, memoryErr); err != nil {
		return counters{}, err
	}
	c, swap := stat.CPUTotal, float64(*memory.SwapTotalBytes)
	return counters{c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ, c.Steal, swap, swap - float64(*memory.SwapFreeBytes)}, nil
}

// A preparation is a machine's answer about its images. It is empty until they are stored, or cannot be.
type preparation struct {
	Catalogue *catalogue
	Failure   string
}

// serveMachine runs the instruments of a workers' machine: it stores its share of the images, and reports them and its counters.
func serveMachine(ctx context.Context, w *oracle.Workload, config client.Config, registry *imagetest.Registry, own share, listen string) (address string, _ error) {
	api, err := client.New(config)
	if err != nil {
		return "", err
	}
	var prepared atomic.Pointer[preparation]
	prepared.Store(&preparation{})
	go func() {
		defer api.Close()
		if c, err := prepareImages(ctx, w, own, registry, api); err != nil {
			prepared.Store(&preparation{Failure: err.Error()})
		} else {
			prepared.Store(&preparation{Catalogue: c})
		}
	}()
	mux := http.NewServeMux()
	mux.HandleFunc(cataloguePath, func(to http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(to).Encode(prepared.Load()) })
	mux.HandleFunc(countersPath, func(to http.ResponseWriter, _ *http.Request) {
		if c, err := readCounters(); err != nil {
			http.Error(to, err.Error(), http.StatusInternalServerError)
		} else {
			_ = json.NewEncoder(to).Encode(c)
		}
	})
	return serve(ctx, listen, mux)
}

// awaitImages returns once every machine has stored its share. A machine may have yet to start.
func (b *testBed) awaitImages(ctx context.Context) (*catalogue, error) {
	all := newCatalogue()
	for _, machine := range b.machines {
		for tries := 1; ; tries++ {
			p, err := read[preparation](ctx, machine, cataloguePath)
			if p.Failure != "" {
				return nil, fmt.Errorf("%s: %s", machine, p.Failure)
			} else if p.Catalogue != nil {
				all.add(p.Catalogue)
				break
			} else if err != nil && tries%100 == 0 {
				log.Print(err)
			}
			if !ctxtime.Sleep(ctx, 100*time.Millisecond) {
				return nil, ctx.Err()
			}
		}
	}
	return all, nil
}

// readMachines has nil for a machine that does not answer.
func (b *testBed) readMachines(ctx context.Context) []*counters {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	all := make([]*counters, len(b.machines))
	together(len(all), func(i int) {
		if c, err := read[counters](ctx, b.machines[i], countersPath); err == nil {
			all[i] = &c
		}
	})
	return all
}

// meterMachines records each machine's CPU from now until ctx ends, or until the machine does.
func (r *run) meterMachines(ctx context.Context) {
	first := r.readMachines(ctx)
	for range ctxtime.Ticks(ctx, time.Second) {
		for i, c := range r.readMachines(ctx) {
			if c != nil && first[i] != nil {
				r.note(func() {
					r.record.Machines[r.machines[i]] = oracle.Machine{BusyS: c.BusyS - first[i].BusyS, StolenS: c.StolenS - first[i].StolenS}
				})
			}
		}
	}
}

// swappedBytes is how much more swap is in use. It leaves out machines that have been taken away, and is nil if the others have no swap.
func swappedBytes(before, after []*counters) (*float64, error) {
	var answered bool
	var total, more float64
	for i, c := range after {
		if c != nil && before[i] != nil {
			answered, total, more = true, total+c.SwapBytes, more+c.SwapUsedBytes-before[i].SwapUsedBytes
		}
	}
	if !answered {
		return nil, errors.New("no machine has said how much swap it has")
	}
	if total == 0 {
		return nil, nil
	}
	return &more, nil
}
