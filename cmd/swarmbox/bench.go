//go:build linux

package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/lab/bench"
	"github.com/swarmbox/swarmbox/internal/lab/bench/report"
	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
	"github.com/swarmbox/swarmbox/internal/process/goruntime"
)

func init() { root.AddCommand(benchCommand()) }

// benchGCPercent trades the generator's memory for CPU, which it shares with what it measures.
const benchGCPercent = 400

func benchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bench WORKLOAD.json",
		Short: "Run a workload with its faults, and check every promise",
		Long: `Start a cluster on this machine, offer it a workload, inject the workload's faults, and check the
history. It fails on a broken promise, a missed expectation or a fault that it could not inject.

"layout" and "machine" do the same on many machines, and the other subcommands do it in steps. See docs/bench.md.`,
		Example: `  swarmbox bench workloads/overload.json --report /tmp/overload.json
  swarmbox bench workloads/kestrel-faults.json --scale 0.002
  swarmbox bench workloads/herd.json --runtime simulated --view-delay 1s`,
		Args: cobra.ExactArgs(1),
	}
	var config bench.Config
	flags := cmd.Flags()
	flags.SortFlags = false
	readWorkload := workloadFlags(flags, &config.Readers)
	flags.StringVar(&config.Cluster.Runtime, "runtime", "linux", "linux, or simulated to imitate sandboxes with timers")
	cells := flags.Int("cells", 0, "number of cells (default: one for each 1,000 workers or 8,000 creates a second)")
	viewDelay := flags.Duration("view-delay", 0, "hold the schedulers' views back by this long")
	extra := flags.StringArray("node-flag", nil, "a flag for every node of a role, as ROLE:--FLAG=VALUE (repeatable)")
	flags.StringVar(&config.Cluster.Store, "store", "", "a directory or S3 URL for results (default: a directory of the run's own)")
	flags.StringVar(&config.Weed, "seaweed", "", "run this SeaweedFS program as the store ('make weed' builds .tools/weed)")
	flags.BoolVar(&config.Cluster.TLS, "tls", false, "use TLS and credentials everywhere")
	flags.BoolVar(&config.Cluster.Metrics, "counters", false, "report each role's messages, bytes and durable writes in the peak phase")
	flags.StringVar(&config.Cluster.Binary, "binary", "", "run the nodes from this build of swarmbox (default: this one)")
	flags.StringVar(&config.Dir, "dir", "", "an empty directory, in which the history and the logs are kept")
	flags.BoolVar(&config.KeepDisks, "keep", false, "keep the nodes' disks and the store in --dir too")
	linger := flags.Bool("linger", false, "say when the cluster is idle, and stop it only when standard input ends, so that another run can begin")
	present := reportFlags(flags)

	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if config.KeepDisks && config.Dir == "" {
			return errors.New("--keep needs --dir")
		}
		config.Workload, err = readWorkload(args[0])
		if err != nil {
			return err
		}
		config.Workload.Fleet.Cells = cmp.Or(*cells, config.Workload.Fleet.Cells)
		config.Cluster.Flags, err = nodeFlags(*extra, *viewDelay)
		if err != nil {
			return err
		}
		if config.Cluster.Binary == "" {
			addSpareSlots(&config.Cluster, config.Workload)
			config.Cluster.Binary, err = os.Executable()
			if err != nil {
				return err
			}
		}
		config.Progress = cmd.ErrOrStderr()
		if *linger {
			config.Linger = cmd.InOrStdin()
		}
		debug.SetGCPercent(benchGCPercent)
		config.BeforeCheck = fitRuntimeTo(config.Workload) // the check gets every thread back
		result, err := bench.Run(cmd.Context(), config)
		if err != nil {
			return err
		}
		return present(cmd, result)
	}
	cmd.MarkFlagsMutuallyExclusive("store", "seaweed")
	cmd.AddCommand(benchLayoutCommand(), benchMachineCommand(), benchObserveCommand(), benchLoadCommand(), benchFaultsCommand(), benchReportCommand())
	return cmd
}

// addSpareSlots has workers make their slots before the load, if that would come faster than one
// kernel can make them. Those for images follow the load by themselves. A --node-flag comes later, and so overrides this.
func addSpareSlots(config *cluster.Config, w *workload.Workload) {
	const newSlotsPerS, maxSpares = 1500, 10_000
	if peak, _ := w.PeakPhase(); config.Runtime != "simulated" && w.Images == nil && peak.CreatesPerS > newSlotsPerS {
		flag := fmt.Sprint("--spare-slots=", maxSpares/w.Fleet.WorkerCount())
		config.Flags[cluster.Worker] = append([]string{flag, "--spare-wait=50s"}, config.Flags[cluster.Worker]...)
	}
}

func nodeFlags(extra []string, viewDelay time.Duration) (map[cluster.Role][]string, error) {
	flags := map[cluster.Role][]string{}
	if viewDelay != 0 {
		flags[cluster.Scheduler] = []string{"--view-delay=" + viewDelay.String()}
	}
	for _, text := range extra {
		name, flag, _ := strings.Cut(text, ":")
		switch role := cluster.Role(name); role {
		case cluster.Ledger, cluster.Collector, cluster.Worker, cluster.Scheduler:
			flags[role] = append(flags[role], flag)
		default:
			return nil, fmt.Errorf("--node-flag %s: the role must be ledger, collector, worker or scheduler", text)
		}
	}
	return flags, nil
}

// workloadFlags adds the flags that shape a load, and returns how to read a workload with them.
func workloadFlags(flags *pflag.FlagSet, readers *int) func(path string) (*workload.Workload, error) {
	scale := flags.Float64("scale", 1, "multiply workers, schedulers and rates")
	rate := flags.Float64("scale-rate", 1, "multiply only the rates")
	workers := flags.Float64("scale-workers", 1, "multiply only the workers")
	flags.IntVar(readers, "readers", 0, "about how many feed partitions to read side by side (default: by the load)")
	return func(path string) (*workload.Workload, error) {
		w, err := workload.Read(path)
		if err != nil {
			return nil, err
		}
		return w.Scaled(workload.Factors{Workers: *scale * *workers, Schedulers: *scale, Rate: *scale * *rate})
	}
}

// reportFlags adds the flags that say where a report goes, and returns how to put it there.
func reportFlags(flags *pflag.FlagSet) func(*cobra.Command, *report.Report) error {
	path := flags.String("report", "", "write the report to this JSON file, and a page of plots beside it")
	plots := flags.String("plots", "", "write each plot to PREFIX-NAME.svg, given PREFIX")
	return func(cmd *cobra.Command, result *report.Report) (err error) {
		if *path != "" {
			var page string
			page, err = result.Save(*path)
			if err == nil {
				fmt.Fprintln(cmd.ErrOrStderr(), "wrote", *path, "and", page)
			}
		}
		if *plots != "" {
			err = errors.Join(err, result.SavePlots(*plots))
		}
		result.Print(cmd.OutOrStdout())
		if err == nil && !result.Passed {
			return exitError{code: 1}
		}
		return err
	}
}

// fitRuntimeTo keeps a load frugal, unless it has a flood: that comes all at once, and a load that had
// yet to grow its threads and its heap would begin far behind.
func fitRuntimeTo(w *workload.Workload) (undo func()) {
	if peak, _ := w.PeakPhase(); !peak.Flood {
		return goruntime.Start(goruntime.Options{})
	}
	const floodThreads, spareHeapBytes = 12, 256 << 20
	threads := runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), floodThreads))
	ballast := make([]byte, spareHeapBytes) // it is never touched, but makes collections rarer
	return func() {
		runtime.KeepAlive(ballast)
		runtime.GOMAXPROCS(threads)
	}
}
