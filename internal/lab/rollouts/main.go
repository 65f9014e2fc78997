// Rollouts runs workloads/rollouts.json on a cluster of its own, and prints the oracle's gates. See docs/rollouts.md.
package main

import (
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

	"github.com/swarmbox/swarmbox/internal/lab/rollouts/oracle"
)

// examplesShown bounds the errors, and the wrong verdicts, that are printed. The record has them all.
const examplesShown = 10

var (
	file       = flag.String("workload", "workloads/rollouts.json", "the workload, of which one machine's share is run")
	binaryPath = flag.String("binary", "bin/swarmbox", "the build under test")
	seed       = flag.Uint64("seed", uint64(rand.Uint32()), "decides the images and the rollouts")
	out        = flag.String("out", "out/rollouts", "where the records and the logs are kept")
	baseline   = flag.Bool("baseline", true, "first run at a third of the density, which one gate needs")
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
	w, err := readWorkload(*file, *seed)
	if err != nil {
		return err
	}
	var sparse *oracle.Record
	if *baseline {
		if sparse, err = performAndKeep(ctx, w.Baseline()); err != nil {
			return err
		}
	}
	record, err := performAndKeep(ctx, w)
	if err != nil {
		return err
	}
	var wrong []string
	for _, o := range record.Rollouts {
		if record.Wrong(o) {
			wrong = append(wrong, fmt.Sprintf("rollout %d: got %#v, want %#v", o.Number, *o.Verdict, w.Verdict(w.Plan(o.Number))))
		}
	}
	for _, lines := range [][]string{record.Errors, wrong} {
		for _, line := range lines[:min(len(lines), examplesShown)] {
			fmt.Println(line)
		}
	}
	fmt.Printf("seed %d: %d rollouts, %.0f graded an hour\n", w.Seed, len(record.Rollouts), record.GradedPerHour())
	for _, gate := range oracle.Judge(record, sparse) {
		fmt.Println(gate)
		if !gate.Passed() {
			err = errors.New("the run did not pass")
		}
	}
	return err
}

func readWorkload(path string, seed uint64) (*oracle.Workload, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	w, err := oracle.Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	w.Seed = seed
	return w.OnOneMachine(), nil
}

// performAndKeep leaves the run's record and its nodes' logs in a new directory.
func performAndKeep(ctx context.Context, w *oracle.Workload) (*oracle.Record, error) {
	if err := os.MkdirAll(*out, 0o755); err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp(*out, fmt.Sprintf("seed-%d-live-%d-", w.Seed, w.Density.Live))
	if err != nil {
		return nil, err
	}
	log.Printf("running %d live in %s", w.Density.Live, dir)
	nodes := filepath.Join(dir, "cluster")
	defer os.RemoveAll(nodes)
	record, err := perform(ctx, w, *binaryPath, nodes)
	if err := errors.Join(err, os.Rename(filepath.Join(nodes, "logs"), filepath.Join(dir, "logs"))); err != nil {
		return nil, err
	}
	text, err := json.Marshal(record)
	return record, errors.Join(err, os.WriteFile(filepath.Join(dir, "record.json"), text, 0o644))
}
