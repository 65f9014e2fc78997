package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math"
	"net"
	"os"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
	"github.com/swarmbox/swarmbox/internal/lab/imagetest"
	"github.com/swarmbox/swarmbox/internal/lab/rollouts/oracle"
	"github.com/swarmbox/swarmbox/internal/rpc/credentials"
)

const (
	registryPort, machinePort, slowStorePort = "7901", "7902", "7903"

	// fleetLead leaves time to schedule the faults.
	fleetLead = 30 * time.Second
	// A logged fault stands for one of the workload's if it began within matchWithinS of it.
	matchWithinS = 15
)

// A fleet is a cluster that is already running, with one worker on each of its machines. Every host reads the same file.
type fleet struct {
	Seed    uint64  `json:"seed"`
	Seconds float64 `json:"seconds"`
	// URLs are the schedulers'. Credentials is the directory that 'swarmbox credentials' made, of which client and monitor are needed.
	URLs        []string        `json:"urls"`
	Credentials credentials.Set `json:"credentials"`
	// Store is the real location, which collectors reach through the hosts of SlowStores.
	Store      string   `json:"store"`
	SlowStores []string `json:"slow_stores"`
	// Machines are the hosts of the workers, without those of a cell that is added later.
	Machines []string `json:"machines"`
	// AddedMachines are those. They have no share of the images, but their CPU is counted.
	AddedMachines []string `json:"added_machines"`
	// Debian is where each of them has the file that 'make debian-image' makes.
	Debian string `json:"debian"`
	// FaultLog is where the trainer waits for the list of the faults that were done.
	FaultLog string `json:"fault_log"`
	// LaunchAfter, if given, is a file. The launch is announced only once that exists.
	LaunchAfter string `json:"launch_after"`
}

func readFleet(path string) (*fleet, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	f := &fleet{}
	if err := decodeStrictly(text, f); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if len(f.URLs) == 0 || len(f.Machines) == 0 || len(f.SlowStores) == 0 || f.Seconds <= 0 || f.Debian == "" || f.FaultLog == "" {
		return nil, fmt.Errorf("%s needs seconds, urls, store, slow_stores, machines, debian and fault_log", path)
	}
	return f, nil
}

func decodeStrictly(text []byte, into any) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	return decoder.Decode(into)
}

func (f *fleet) shareOf(w oracle.Workload) *oracle.Workload {
	w.Seed = f.Seed
	return shareOf(w, len(f.Machines), f.Seconds)
}

func (f *fleet) perform(ctx context.Context, w *oracle.Workload, _ string) (*oracle.Record, error) {
	bed, err := f.testBed(w)
	if err != nil {
		return nil, err
	}
	return perform(ctx, w, bed)
}

func (f *fleet) testBed(w *oracle.Workload) (*testBed, error) {
	bed := &testBed{store: f.Store, machines: onPort(slices.Concat(f.Machines, f.AddedMachines), machinePort), slowStores: onPort(f.SlowStores, slowStorePort), lead: fleetLead, launchAfter: f.LaunchAfter}
	bed.faults = func(ctx context.Context, start time.Time) ([]oracle.Fault, error) {
		return f.awaitFaults(ctx, w, start)
	}
	return bed, bed.reach(f.URLs, f.Credentials)
}

func onPort(hosts []string, port string) (addresses []string) {
	for _, host := range hosts {
		addresses = append(addresses, net.JoinHostPort(host, port))
	}
	return addresses
}

// A loggedFault was done from outside. From is in seconds since 1970.
type loggedFault struct {
	Do      string   `json:"do"`
	Workers []string `json:"workers"`
	From    float64  `json:"from"`
}

func (f *fleet) awaitFaults(ctx context.Context, w *oracle.Workload, start time.Time) ([]oracle.Fault, error) {
	err := errors.New("it was never read")
	for range ctxtime.Ticks(ctx, time.Second) {
		var text []byte
		var logged []loggedFault
		if text, err = os.ReadFile(f.FaultLog); err == nil {
			if err = decodeStrictly(text, &logged); err == nil {
				return matchFaults(w.Faults, logged, start)
			}
		}
	}
	return nil, fmt.Errorf("the fault log: %w", err)
}

// matchFaults refuses a fault that the workload does not have, since it would excuse losses.
func matchFaults(wanted []workload.Fault, logged []loggedFault, start time.Time) (done []oracle.Fault, err error) {
	wanted = slices.Clone(wanted)
	for _, l := range logged {
		fromS := l.From - float64(start.UnixMicro())/1e6
		i := slices.IndexFunc(wanted, func(f workload.Fault) bool { return f.Do == l.Do && math.Abs(fromS-float64(f.AtS)) <= matchWithinS })
		if i < 0 {
			err = errors.Join(err, fmt.Errorf("the workload has no %q at %.0f s", l.Do, fromS))
			continue
		}
		wanted, done = slices.Delete(wanted, i, i+1), append(done, oracle.Fault{Do: l.Do, Nodes: l.Workers, FromS: fromS})
	}
	return done, err
}

// serveAs runs the instruments of one host until ctx ends.
func (f *fleet) serveAs(ctx context.Context, w *oracle.Workload, host string) error {
	index := slices.Index(slices.Concat(f.Machines, f.AddedMachines), host)
	if index < 0 && !slices.Contains(f.SlowStores, host) {
		return fmt.Errorf("%q is in none of machines, added_machines and slow_stores", host)
	}
	if slices.Contains(f.SlowStores, host) {
		if _, err := serveSlowStore(ctx, w, f.Store, ":"+slowStorePort); err != nil {
			return err
		}
	}
	if index >= 0 {
		bed, err := f.testBed(w)
		if err != nil {
			return err
		}
		registry, err := imagetest.Listen(":" + registryPort)
		if err != nil {
			return err
		}
		defer registry.Close()
		registry.Host = net.JoinHostPort(host, registryPort)
		own := share{index, len(f.Machines), func() ([]byte, error) { return os.ReadFile(f.Debian) }}
		if _, err := serveMachine(ctx, w, bed.config, registry, own, ":"+machinePort); err != nil {
			return err
		}
	}
	log.Printf("serving as %s", host)
	<-ctx.Done()
	return nil
}
