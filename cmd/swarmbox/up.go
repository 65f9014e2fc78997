//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/proxy"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/supplies"
)

func init() { root.AddCommand(upCommand()) }

func upCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Run a whole cluster on this machine",
		Long: `Run a whole cluster on this machine, each node as its own process, until Ctrl-C or SIGTERM.

Once every worker can be placed on, it writes DIR/cluster.json and prints "ready". Logs are in
DIR/logs. A node that ends is reported, and not started again. The address that it prints serves
the API through any scheduler, and what 'swarmbox proxy' does.

Started again on the same directory it carries on, with every key and result, and a flag that is
left out keeps its last value. Workers can be added then, but not cells or ledger nodes.`,
		Example: `  swarmbox up
  swarmbox up --dir /tmp/big --workers 100 --slots 70 --cells 2 --runtime simulated
  swarmbox up --root debian=/srv/debian --store 's3://results?region=us-east-1'`,
		Args: cobra.NoArgs,
	}
	const defaultWorkers = 4
	config := cluster.Config{Plan: cluster.Plan{Workers: make([]cluster.Workers, 1)}}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&config.Dir, "dir", cluster.DefaultDir(), "where the nodes keep their disks and logs")
	flags.IntVar(&config.Workers[0].Count, "workers", defaultWorkers, "number of workers")
	flags.IntVar(&config.Workers[0].Slots, "slots", supplies.DefaultSlots(defaultWorkers, 16), "the most sandboxes on each worker; by default 4 for each core, and at least 16")
	flags.IntVar(&config.Workers[0].CPUMillis, "cpu-millis", 0, "CPU that each worker may promise, to oversell this machine (default: the workers share its cores)")
	flags.Int64Var(&config.ScratchMiB, "scratch-mib", 0, "disk that each worker may promise to sandboxes with images (default: each one's request is reserved on DIR's disk)")
	flags.IntVar(&config.Schedulers, "schedulers", 2, "number of schedulers")
	flags.IntVar(&config.Cells, "cells", 1, "number of cells, each with its ledger nodes and two collectors")
	flags.IntVar(&config.LedgersPerCell, "ledgers-per-cell", cluster.DefaultLedgersPerCell, "3 to survive losing one, or 5 to survive losing two")
	flags.StringVar(&config.Runtime, "runtime", "linux", "linux, or simulated to imitate sandboxes with timers")
	flags.StringVar(&config.Store, "store", "", "a directory or S3 URL for results (default DIR/store)")
	flags.StringArrayVar(&config.Roots, "root", nil, "a root filesystem that creates may ask for, as NAME=DIR (repeatable)")
	flags.StringSliceVar(&config.PermitNetwork, "permit-network", nil, permitNetworkHelp)
	flags.StringVar(&config.RequireIsolation, "require-isolation", "", requireIsolationHelp)
	flags.StringSliceVar(&config.BuildNetwork, "build-network", nil, buildNetworkHelp)
	flags.DurationVar(&config.Retention, "retention", 0, "how long a key and a status outlive their sandbox (default 15m)")
	flags.BoolVar(&config.AllowNoLimits, "allow-no-limits", false, "where this user cannot make cgroups, run sandboxes with no limit on memory or CPU")
	flags.BoolVar(&config.AllowUntraced, "allow-untraced", false, allowUntracedHelp)
	flags.BoolVar(&config.TLS, "tls", false, "make credentials in DIR/credentials, and require them on every port")
	served := addProxyFlags(flags)

	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		saved, found, err := cluster.SavedPlan(config.Dir)
		if err != nil {
			return err
		}
		if found {
			keepSavedValues(flags, &config.Plan, saved)
		}
		return up(cmd.Context(), config, *served, cmd.OutOrStdout(), cmd.ErrOrStderr())
	}
	return cmd
}

func keepSavedValues(flags *pflag.FlagSet, plan *cluster.Plan, saved cluster.Plan) {
	for name, keep := range map[string]func(){
		"workers":           func() { plan.Workers[0].Count = saved.WorkerCount() },
		"slots":             func() { plan.Workers[0].Slots = saved.KindOf(0).Slots },
		"cpu-millis":        func() { plan.Workers[0].CPUMillis = saved.KindOf(0).CPUMillis },
		"scratch-mib":       func() { plan.ScratchMiB = saved.ScratchMiB },
		"schedulers":        func() { plan.Schedulers = saved.Schedulers },
		"cells":             func() { plan.Cells = saved.Cells },
		"ledgers-per-cell":  func() { plan.LedgersPerCell = saved.LedgersPerCell },
		"runtime":           func() { plan.Runtime = saved.Runtime },
		"store":             func() { plan.Store = saved.Store },
		"root":              func() { plan.Roots = saved.Roots },
		"permit-network":    func() { plan.PermitNetwork = saved.PermitNetwork },
		"build-network":     func() { plan.BuildNetwork = saved.BuildNetwork },
		"require-isolation": func() { plan.RequireIsolation = saved.RequireIsolation },
		"retention":         func() { plan.Retention = saved.Retention },
		"tls":               func() { plan.TLS = saved.TLS },
	} {
		if !flags.Changed(name) {
			keep()
		}
	}
}

func up(ctx context.Context, config cluster.Config, served proxy.Config, out, notes io.Writer) error {
	c, err := startLocal(ctx, config, notes)
	if ctx.Err() != nil && err != nil {
		return nil
	}
	if err != nil {
		return err
	}
	defer c.Close()
	url, err := serveLocal(ctx, c, served)
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "ready: %d workers of %d slots, at %s, with logs in %s\n",
		c.WorkerCount(), c.Workers[0].Slots, url, filepath.Dir(c.Nodes[0].LogPath))
	for n := range c.Exits(ctx) {
		fmt.Fprintf(notes, "%s ended (%s); see %s\n", n.Name, n.Outcome(), n.LogPath)
	}
	return nil
}

// startLocal starts a cluster of this binary.
func startLocal(ctx context.Context, config cluster.Config, notes io.Writer) (_ *cluster.Cluster, err error) {
	config.Binary, err = os.Executable()
	if err != nil {
		return nil, err
	}
	if config.Runtime != "simulated" {
		for _, missing := range linux.Unenforced() {
			fmt.Fprintln(notes, "not enforced without root:", missing)
		}
		if linux.NeedsAllowNoLimits() && !config.AllowNoLimits {
			return nil, errors.New("this user cannot make cgroups, so a program over its memory_mib would read completed: run as root, " +
				"or under `systemd-run --user --scope -p Delegate=yes`, or accept that with --allow-no-limits")
		}
	}
	config.StillWaiting = func(reason error) { fmt.Fprintln(notes, "still waiting:", reason) }
	c, err := cluster.New(config)
	if err != nil {
		return nil, err
	}
	if err := c.Start(ctx); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

const allowUntracedHelp = "run where a worker cannot see every failure of its host, as without root; such a failure may then be blamed on a program"
