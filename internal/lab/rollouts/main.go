// Rollouts runs workloads/rollouts.json on a cluster of its own or on a fleet, and prints the oracle's gates. See docs/rollouts.md.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/swarmbox/swarmbox/internal/lab/bench/report"
	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
	"github.com/swarmbox/swarmbox/internal/lab/rollouts/oracle"
	"github.com/swarmbox/swarmbox/internal/textfile"
)

var (
	file       = flag.String("workload", "workloads/rollouts.json", "the workload, of which the machines' share is run")
	binaryPath = flag.String("binary", "bin/swarmbox", "the build under test")
	seed       = flag.Uint64("seed", uint64(rand.Uint32()), "decides the images and the rollouts")
	out        = flag.String("out", "out/rollouts", "where the records and the logs are kept")
	baseline   = flag.Bool("baseline", true, "first run at a third of the density, which one gate needs")
	fleetFile  = flag.String("fleet", "", "describes a running cluster to use, with the seed and the run's length")
	serveAs    = flag.String("serve-as", "", "with -fleet, run the instruments of this host of it, and no trainer")
	sparseFile = flag.String("baseline-record", "", "the record of an earlier run with -sparse, in place of a new one")
	sparse     = flag.Bool("sparse", false, "only run at a third of the density")
	workers    = flag.Int("workers", 0, "without -fleet, run the share of so many workers (default: the workload's for one machine)")
	length     = flag.Float64("seconds", 0, "without -fleet, begin rollouts for so long (default: the workload's for one machine)")
	recordFile = flag.String("record", "", "run nothing, and judge and explain this record")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runAndJudge(ctx)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func runAndJudge(ctx context.Context) error {
	var record, base *oracle.Record
	if *sparseFile != "" {
		if err := report.ReadJSON(*sparseFile, &base); err != nil {
			return err
		}
	}
	if *recordFile != "" {
		if err := report.ReadJSON(*recordFile, &record); err != nil {
			return err
		}
		return judge(os.Stdout, record, base)
	}
	whole, err := readWorkload(*file, *seed)
	if err != nil {
		return err
	}
	w, run := whole.OnOneMachine(), locally
	if *workers > 0 {
		w = shareOf(*whole, *workers, w.Seconds)
	}
	w.Seconds = cmp.Or(*length, w.Seconds)
	if *fleetFile != "" {
		f, err := readFleet(*fleetFile)
		if err != nil {
			return err
		}
		if w, run = f.shareOf(*whole), f.perform; *serveAs != "" {
			return f.serveAs(ctx, w, *serveAs)
		}
	}
	if *coldLaunches > 0 {
		return runCold(ctx, w, run)
	}
	if *sparse {
		w = w.Baseline()
	} else if *baseline && base == nil && *fleetFile == "" {
		if base, err = keep(ctx, w.Baseline(), run); err != nil {
			return err
		}
	}
	if record, err = keep(ctx, w, run); err != nil {
		return err
	}
	return judge(os.Stdout, record, base)
}

// shareOf keeps the whole workload's density on so many workers.
func shareOf(w oracle.Workload, count int, seconds float64) *oracle.Workload {
	workers := w.Fleet.Workers[0]
	for each, unit := range map[*int]int{&w.Density.Live: oracle.GroupSize, &w.Cold.Count: oracle.GroupSize, &w.Images.Bases: 1, &w.Images.Count: 1} {
		*each = max(1, *each*count/workers.Count/unit) * unit
	}
	workers.Count = count
	w.Seconds, w.Fleet.Workers = seconds, []workload.Workers{workers}
	return &w
}

func readWorkload(path string, seed uint64) (*oracle.Workload, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	w, err := oracle.Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, cmp.Or(textfile.UnmarshalJSON(text, new(oracle.Workload)), err)) // that one gives a line
	}
	w.Seed = seed
	return w, nil
}

// locally leaves its nodes' logs in dir.
func locally(ctx context.Context, w *oracle.Workload, dir string) (*oracle.Record, error) {
	nodes := filepath.Join(dir, "cluster")
	defer os.RemoveAll(nodes)
	record, err := performLocally(ctx, w, *binaryPath, nodes)
	return record, errors.Join(err, os.Rename(filepath.Join(nodes, "logs"), filepath.Join(dir, "logs")))
}

// keep leaves a run's record in a new directory.
func keep(ctx context.Context, w *oracle.Workload, perform func(context.Context, *oracle.Workload, string) (*oracle.Record, error)) (*oracle.Record, error) {
	if err := os.MkdirAll(*out, 0o755); err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp(*out, fmt.Sprintf("seed-%d-live-%d-", w.Seed, w.Density.Live))
	if err != nil {
		return nil, err
	}
	log.Printf("running %d live in %s", w.Density.Live, dir)
	record, err := perform(ctx, w, dir)
	if record == nil {
		return nil, err
	}
	text, encodeErr := json.Marshal(record)
	return record, errors.Join(err, encodeErr, os.WriteFile(filepath.Join(dir, "record.json"), text, 0o644))
}
