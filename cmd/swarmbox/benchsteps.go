//go:build linux

package main

import (
	"fmt"
	"os"
	"runtime/debug"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/swarmbox/swarmbox/internal/lab/bench"
	"github.com/swarmbox/swarmbox/internal/lab/bench/load"
	"github.com/swarmbox/swarmbox/internal/lab/bench/report"
)

const historyFlagHelp = "this machine's directory of history files"

func requireFlags(cmd *cobra.Command, names ...string) *cobra.Command {
	for _, name := range names {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	return cmd
}

func benchObserveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "observe",
		Short: "Step 1, on every machine: record what really runs here, until SIGTERM",
		Long: `Record the payloads of this machine's workers, and the CPU and memory of each role, until SIGTERM.

Once it has printed "ready", start each worker with --root payload=ROOTS/ITS-NAME.`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	historyDir := flags.String("history", "", historyFlagHelp)
	roots := flags.String("roots", "", "where to make a root directory for each worker")
	host, _ := os.Hostname()
	machine := flags.String("machine", host, "this machine's workers are called MACHINE-0, MACHINE-1 and so on")
	count := flags.Int("workers", 0, "how many workers this machine has")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *count > 0 && *roots == "" {
			return fmt.Errorf("--workers %d needs --roots", *count)
		}
		var workers []string
		for i := range *count {
			workers = append(workers, fmt.Sprintf("%s-%d", *machine, i))
		}
		return bench.Observe(cmd.Context(), *machine, *historyDir, *roots, workers, func() { fmt.Fprintln(cmd.OutOrStdout(), "ready") })
	}
	return requireFlags(cmd, "history")
}

func benchLoadCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "load WORKLOAD.json",
		Short: "Step 2, on each load machine: offer one shard of a workload to a running cluster",
		Args:  cobra.ExactArgs(1),
	}
	var shard bench.Shard
	flags := cmd.Flags()
	flags.SortFlags = false
	urls := flags.StringSlice("url", nil, "all the schedulers, as HOST:PORT,...")
	which := flags.String("shard", "0/1", "this is shard I of N, as I/N, counting from 0")
	start := flags.Int64("start", 0, "when all shards begin, in seconds since 1970")
	flags.StringVar(&shard.HistoryDir, "history", "", historyFlagHelp)
	flags.DurationVar(&shard.ClockError, "clock-error", 50*time.Millisecond, "how far any two machines' clocks may differ")
	flags.DurationVar(&shard.FaultsEnd, "faults-end", 0, "how long after the start all faults are over (default: as the workload says)")
	readWorkload := workloadFlags(flags, &shard.Readers)
	ca := flags.String("ca", "", "the cluster's ca.pem, which turns TLS on")
	token := flags.String("token", "", "the cluster's token")

	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if _, err := fmt.Sscanf(*which, "%d/%d", &shard.Shard, &shard.Shards); err != nil {
			return fmt.Errorf("--shard must be I/N, not %q", *which)
		}
		shard.Workload, err = readWorkload(args[0])
		if err != nil {
			return err
		}
		shard.Binary, err = os.Executable()
		if err != nil {
			return err
		}
		if *ca != "" {
			shard.CAFile, shard.Token = *ca, *token
		}
		for _, url := range *urls {
			address := strings.TrimPrefix(strings.TrimPrefix(url, "http://"), "https://")
			shard.Schedulers = append(shard.Schedulers, load.Scheduler{Name: address, Address: address})
		}
		shard.Start, shard.Progress = time.Unix(*start, 0), cmd.ErrOrStderr()
		debug.SetGCPercent(benchGCPercent)
		fitRuntimeTo(shard.Workload)
		return shard.Run(cmd.Context())
	}
	return requireFlags(cmd, "url", "start", "history")
}

func benchFaultsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "faults LOG",
		Short: "Step 3, where load shard 0 ran: add a log of the faults that were injected from outside",
		Example: `  # LOG has one object for each fault. Times are seconds since 1970.
  {"do": "power_loss", "hosts": ["rack3"], "from": 1800000020, "in_force": 1800000021.5, "undoing": 1800000040, "until": 1800000043}
  {"do": "kill", "nodes": ["store"], "from": 1800000090, "until": 1800000160}`,
		Args: cobra.ExactArgs(1),
	}
	historyDir := cmd.Flags().String("history", "", historyFlagHelp)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		log, err := os.Open(args[0])
		if err != nil {
			return err
		}
		defer log.Close()
		notes, err := bench.AddFaultLog(*historyDir, log)
		for _, fault := range notes.NotInjected {
			fmt.Fprintln(cmd.ErrOrStderr(), "not injected:", fault)
		}
		return err
	}
	return requireFlags(cmd, "history")
}

func benchReportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "report DIR...",
		Short: "Step 4, after 'swarmbox check': merge all *.findings.json and *.notes.json into a report",
		Args:  cobra.MinimumNArgs(1),
	}
	present := reportFlags(cmd.Flags())
	cmd.RunE = func(cmd *cobra.Command, dirs []string) error {
		result, err := report.Gather(dirs)
		if err != nil {
			return err
		}
		return present(cmd, result)
	}
	return cmd
}
