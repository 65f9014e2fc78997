package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/swarmbox/swarmbox/internal/lab/bench/load"
	"github.com/swarmbox/swarmbox/internal/lab/bench/report"
	"github.com/swarmbox/swarmbox/internal/lab/bench/usage"
	"github.com/swarmbox/swarmbox/internal/lab/history"
	"github.com/swarmbox/swarmbox/internal/lab/history/observer"
)

// Observe records the payloads of this machine's workers, if it has any, and what each role takes,
// until ctx ends. It calls ready once the workers may be started.
func Observe(ctx context.Context, machine, historyDir, rootsDir string, workers []string, ready func()) error {
	writer, err := history.NewWriter(historyDir, "observer")
	if err != nil {
		return err
	}
	finish := func() error { return nil }
	if len(workers) == 0 {
		// There is nothing to record, so a crash of this machine must not look like missing evidence.
		if err := writer.Close(); err != nil {
			return err
		}
	} else {
		watcher, err := observer.Start(rootsDir, workers, writer, history.NewClock(0))
		if err != nil {
			return errors.Join(err, writer.Close())
		}
		finish = func() error { return errors.Join(watcher.Close(), writer.Close()) }
	}
	meter, err := usage.Start(usage.FindNodes([]string{history.Worker, history.Scheduler, history.Ledger, history.Collector, usage.Bench}), nil)
	if err == nil {
		ready()
		<-ctx.Done()
		used := meter.Stop()
		used.Host = machine
		err = report.Notes{Machine: &used}.Save(historyDir, writer.Name())
	}
	return errors.Join(err, finish())
}

// A Shard is one process's share of the load on a cluster that is already running.
type Shard struct {
	// Config needs all but its Tag, History, Clock and Faulty.
	load.Config
	// Start is the same for every shard. It also makes the runs' names and the keys new.
	Start      time.Time
	HistoryDir string
	// ClockError bounds the difference between any two machines' clocks.
	ClockError time.Duration
	// FaultsEnd is how long after Start all faults are over, if that is later than the workload says.
	FaultsEnd time.Duration
	// Binary is this program, whose commit is taken to be the cluster's.
	Binary   string
	Progress io.Writer
}

// Run offers the shard's load and writes its history. Shard 0 also describes the cluster and the run.
func (s Shard) Run(ctx context.Context) (err error) {
	s.Clock, s.Tag = history.NewClock(0), fmt.Sprintf("b%x", s.Start.Unix())
	s.Faulty = s.FaultsEnd > 0 || len(s.Workload.Faults) > 0
	start := time.Now().Add(time.Until(s.Start)) // on the monotonic clock from here on
	s.History, err = history.NewWriter(s.HistoryDir, fmt.Sprintf("load-%d", s.Shard))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.History.Close()) }()
	generator, err := load.New(ctx, s.Config)
	if err != nil {
		return err
	}
	defer generator.Close()
	var notes report.Notes
	if s.Shard == 0 {
		notes.Setting, err = s.describeCluster(ctx, generator)
		if err != nil {
			return err
		}
	}
	if late := time.Since(start); late > 0 {
		return fmt.Errorf("the start time passed %v ago: give every shard a later one", late.Round(time.Millisecond))
	}

	calm, faultsEnd := make(chan struct{}), max(s.FaultsEnd, s.Workload.FaultsEnd())
	defer time.AfterFunc(time.Until(start.Add(faultsEnd)), func() { close(calm) }).Stop()
	drive(ctx, generator, start, calm, &progress{out: s.Progress}, &notes)
	if s.Shard == 0 {
		s.History.Add(newMeta(notes.Setting, s.Clock.Now(), s.ClockError))
	}
	var problems []error
	for _, problem := range notes.Problems {
		problems = append(problems, errors.New(problem))
	}
	return errors.Join(notes.Save(s.HistoryDir, s.History.Name()), errors.Join(problems...))
}

func (s Shard) describeCluster(ctx context.Context, generator *load.Generator) (*report.Setting, error) {
	fleet, err := generator.Fleet(ctx)
	if err != nil {
		return nil, err
	}
	if want := s.Workload.Fleet; len(fleet.Workers) != want.WorkerCount() || len(s.Schedulers) != want.Schedulers {
		fmt.Fprintf(s.Progress, "note: the workload is for %d workers and %d schedulers, and there are %d and %d\n",
			want.WorkerCount(), want.Schedulers, len(fleet.Workers), len(s.Schedulers))
	}
	census, err := takeCensus(fleet, s.Schedulers, s.Workload.Fleet.Workers)
	if err != nil {
		return nil, err
	}
	setting := &report.Setting{
		Workload: s.Workload, Runtime: census.Runtime, Commit: commitOf(s.Binary), Start: s.Clock.At(s.Start),
		Workers: len(fleet.Workers), Schedulers: len(s.Schedulers), Cells: len(fleet.Cells),
	}
	census.Setting = setting
	for _, node := range census.Nodes {
		s.History.Add(&node)
	}
	return setting, report.WriteJSON(filepath.Join(s.HistoryDir, censusFile), census)
}
