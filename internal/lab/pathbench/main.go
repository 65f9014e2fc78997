// Pathbench measures the result path alone, from spool to reader. Ledgers, collectors, schedulers
// and the store are real processes. This process holds every worker's spool, each with its own
// files and connections, and the readers, which check every byte. No sandbox runs.
//
//	make build weed && go run ./internal/lab/pathbench -help
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/lab/bench/usage"
	"github.com/swarmbox/swarmbox/internal/lab/seaweed"
)

var (
	rate       = flag.Int("rate", 25_000, "results a second, of 10 to 30 KB, offered open-loop")
	duration   = flag.Duration("for", 10*time.Second, "how long to offer them")
	hold       = flag.Duration("hold", 0, "ship nothing for this long at first, to see a backlog drain")
	patience   = flag.Duration("patience", 30*time.Second, "how long to wait afterwards for the rest")
	workers    = flag.Int("workers", 300, "spools; the busiest has many times the results of the quietest")
	cells      = flag.Int("cells", 2, "cells, each with three ledger nodes and two collectors")
	partitions = flag.Int("partitions", 8, "readers of the run that has most of the results")
	useS3      = flag.Bool("s3", false, "store in SeaweedFS, with fsync on, instead of a directory")
	dataDir    = flag.String("dir", os.TempDir(), "where the ledgers and the store keep their data")
	spoolDir   = flag.String("spool-dir", os.TempDir(), "where the spools are")
	binary     = flag.String("binary", "bin/swarmbox", "the swarmbox to run")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := run(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "pathbench:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context) error {
	dirs := []string{*dataDir, *spoolDir}
	for i, parent := range dirs {
		dir, err := os.MkdirTemp(parent, "pathbench-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(dir)
		dirs[i] = dir
	}
	roles := map[int]string{}
	// A cluster needs workers to be ready. These stay idle.
	plan := cluster.Plan{Cells: *cells, Schedulers: 2, Workers: []cluster.Workers{{Count: *cells, Slots: 1}}, Runtime: "simulated"}
	if *useS3 {
		weed, err := seaweed.Build()
		if err != nil {
			return err
		}
		server := &seaweed.Server{Binary: weed, Dir: filepath.Join(dirs[0], "weed")}
		if err := server.Start(ctx); err != nil {
			return err
		}
		defer server.Kill()
		plan.Store, roles[server.PID()] = server.URL(), "store"
	}
	path, err := filepath.Abs(*binary)
	if err != nil {
		return err
	}
	c, err := cluster.New(cluster.Config{Plan: plan, Binary: path, Dir: filepath.Join(dirs[0], "cluster")})
	if err != nil {
		return err
	}
	defer c.Close()
	if err := c.Start(ctx); err != nil {
		return err
	}
	for _, node := range c.Nodes {
		roles[node.PID()] = string(node.Role)
	}
	return measure(ctx, c, dirs[1], roles)
}

func measure(ctx context.Context, c *cluster.Cluster, spools string, roles map[int]string) error {
	fleet, err := joinFleet(ctx, c, spools)
	defer fleet.close()
	if err != nil {
		return err
	}
	t := newTraffic(*rate, *duration, len(fleet.workers))
	meter, err := usage.Start(func() map[int]string { return roles }, nil)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, *duration+*patience)
	defer cancel()
	t.start = time.Now()
	fleet.running.Go(func() { t.offer(ctx, fleet.workers) })
	fleet.shipAfter(*hold)
	got, err := readAll(ctx, c.URLs(), t)
	machine := meter.Stop()
	if err != nil {
		return err
	}
	return got.print(t, machine, countObjects(c))
}
