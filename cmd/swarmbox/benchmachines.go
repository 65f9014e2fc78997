//go:build linux

package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/swarmbox/swarmbox/internal/lab/bench/machines"
)

func benchLayoutCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "layout WORKLOAD.json",
		Short: "Say how many machines a workload needs, and print a layout for them",
		Args:  cobra.ExactArgs(1),
	}
	readWorkload := workloadFlags(cmd.Flags(), new(int))
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		w, err := readWorkload(args[0])
		if err != nil {
			return err
		}
		layout, out := machines.For(w), json.NewEncoder(cmd.OutOrStdout())
		fmt.Fprintf(cmd.ErrOrStderr(), "%s needs %d machines of 8 cores and 32 GiB\n", w.Name, layout.Machines())
		out.SetIndent("", " ")
		return out.Encode(layout)
	}
	return cmd
}

func benchMachineCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "machine LAYOUT.json WORKLOAD.json",
		Short: "Do this machine's part of a run on many: its nodes, load, faults and checking",
		Long: `Do this machine's part of a run on many machines, and end when the run has been judged. Give every
machine the same command, but for --number. The first that runs load writes the report.

The nodes have no credentials, so use a network that you trust. See docs/bench.md.`,
		Example: `  swarmbox bench machine layout.json workloads/kestrel.json --hosts a,b,c,d --number 0 \
      --dir /var/tmp/run-1 --seaweed .tools/weed --report kestrel.json`,
		Args: cobra.ExactArgs(2),
	}
	var config machines.Config
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringSliceVar(&config.Hosts, "hosts", nil, "every machine's name or address, in the layout's order")
	flags.IntVar(&config.Number, "number", 0, "this machine's place among the hosts, from 0")
	flags.StringVar(&config.Dir, "dir", "", "a new directory for the history, the logs and the store")
	flags.StringVar(&config.Disks, "disks", "", "a new directory for the nodes' disks, which faults may hit (default: DIR/disks)")
	flags.StringVar(&config.ListenHost, "listen-host", "", "the address to listen on, such as 0.0.0.0 (default: this machine's host)")
	flags.StringVar(&config.Runtime, "runtime", "linux", "linux, or simulated to imitate sandboxes with timers")
	flags.StringVar(&config.Weed, "seaweed", "", "run this SeaweedFS program as each store, in place of a directory")
	flags.StringVar(&config.FaultLog, "fault-log", "", "where the first load machine will find the faults that you inject, once the load has ended")
	flags.DurationVar(&config.ClockError, "clock-error", 50*time.Millisecond, "how far any two machines' clocks may differ")
	readWorkload, present := workloadFlags(flags, &config.Readers), reportFlags(flags)

	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		config.Layout, err = machines.Read(args[0])
		if err != nil {
			return err
		}
		config.Workload, err = readWorkload(args[1])
		if err != nil {
			return err
		}
		config.Binary, err = os.Executable()
		if err != nil {
			return err
		}
		if strings.Contains(config.Weed, "/") { // it runs in a directory of its own
			config.Weed, err = filepath.Abs(config.Weed)
			if err != nil {
				return err
			}
		}
		config.Disks = cmp.Or(config.Disks, filepath.Join(config.Dir, "disks"))
		config.Progress = cmd.ErrOrStderr()
		debug.SetGCPercent(benchGCPercent)
		result, err := machines.Run(cmd.Context(), config)
		if result == nil {
			return err
		}
		return present(cmd, result)
	}
	return requireFlags(cmd, "hosts", "number", "dir")
}
