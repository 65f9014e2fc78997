package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"math"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/lab/bench/faults"
	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
	"github.com/swarmbox/swarmbox/internal/lab/history"
	"github.com/swarmbox/swarmbox/internal/lab/imagetest"
	"github.com/swarmbox/swarmbox/internal/lab/rollouts/oracle"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// patience is how long a call is retried, and how long the last rollouts have beyond their commands' time.
const patience = 5 * time.Minute

var fetchedSeries = regexp.MustCompile(`(?m)^swarmbox_image_fetched_bytes_total\S* (\S+)$`)

// A run is the cluster, and the observer that outlives its trainers.
type run struct {
	*oracle.Workload
	rig *faults.Rig
	access
	images        *catalogue
	template      *apiv1.CreateRequest
	firstCommands []firstCommand
	start         time.Time
	// lasting ends with the run, and not with a trainer.
	lasting       context.Context
	groups        atomic.Int64
	launched      atomic.Bool // the cold launch has been answered
	grading       sync.WaitGroup
	livingWorkers atomic.Int64

	mu      sync.Mutex
	record  *oracle.Record
	acting  map[int]*box // by rollout, from its first answer to its snapshot
	results map[string]oracle.Verdict
}

// A firstCommand is a cold rollout's input, and the right answer.
type firstCommand struct {
	paths string
	hash  uint64
}

// perform runs a workload on a new cluster in dir.
func perform(ctx context.Context, w *oracle.Workload, binary, dir string) (*oracle.Record, error) {
	r := &run{
		Workload: w, template: &apiv1.CreateRequest{}, acting: map[int]*box{}, results: map[string]oracle.Verdict{},
		record: &oracle.Record{Workload: w, FetchedBytes: map[string]int64{}},
	}
	if err := protojson.Unmarshal(w.Sandbox, r.template); err != nil {
		return nil, fmt.Errorf("the workload's sandbox: %w", err)
	}
	r.template.Run = w.Name
	// The oracle fails a run for each fault that is left out.
	known := slices.DeleteFunc(slices.Clone(w.Faults), func(f workload.Fault) bool { return !workload.IsFault(f.Do) })
	config := cluster.Config{Binary: binary, Dir: dir, Metrics: true, Plan: cluster.Plan{
		Cells: w.Fleet.Cells, Schedulers: w.Fleet.Schedulers, LedgersPerCell: w.Fleet.LedgersPerCell, Zones: w.Fleet.Zones, TLS: w.Tenants != nil,
		Workers: []cluster.Workers{cluster.Workers(w.Fleet.Workers[0])},
	}, Flags: map[cluster.Role][]string{cluster.Ledger: w.Fleet.LedgerFlags()}}
	var err error
	if r.rig, err = faults.NewRig(config, "", &workload.Workload{Seed: w.Seed, Fleet: w.Fleet, Faults: known}); err != nil {
		return nil, err
	}
	defer r.rig.Close()
	registry, err := imagetest.Listen(r.rig.ClientHost() + ":0")
	if err != nil {
		return nil, err
	}
	defer registry.Close()
	for _, n := range r.rig.Role(cluster.Collector) {
		n.Command = append(n.Command, "--insecure-registry", registry.Host)
	}
	if err := r.rig.Start(ctx); err != nil {
		return nil, err
	}
	if r.access, err = accessTo(r.rig.Cluster); err != nil {
		return nil, err
	}
	api, err := client.New(r.config)
	if err != nil {
		return nil, err
	}
	defer api.Close()
	if err := r.prepare(ctx, registry, api); err != nil {
		return nil, err
	}
	r.train(ctx, api)
	for _, n := range r.rig.Crashed() {
		r.complain(fmt.Errorf("%s ended by itself (%s): %s", n.Name, n.Outcome(), n.LogTail()))
	}
	return r.record, ctx.Err()
}

// prepare does all that comes before the clock starts.
func (r *run) prepare(ctx context.Context, registry *imagetest.Registry, api *client.Client) (err error) {
	began := time.Now()
	if r.images, err = prepareImages(ctx, r.Workload, registry, api); err != nil {
		return fmt.Errorf("prepare the images: %w", err)
	}
	r.record.LayerBytes = r.images.layerBytes.Load()
	_ = filepath.WalkDir(r.rig.Store, func(_ string, entry fs.DirEntry, err error) error { // temporary files may vanish meanwhile
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				r.record.StoreBytes += info.Size()
			}
		}
		return nil
	})
	log.Printf("made and stored %d images, of %d MB of layers, in %.0f s", r.Images.Count, r.record.LayerBytes/1e6, time.Since(began).Seconds())
	r.firstCommands = make([]firstCommand, r.Cold.Count)
	return inParallel(r.Cold.Count, func(n int) error {
		files := r.ColdFiles(n)
		var paths strings.Builder
		for _, f := range files {
			paths.WriteString(f.Path() + "\n")
		}
		r.firstCommands[n] = firstCommand{paths.String(), hashOf(r.Workload, files)}
		return nil
	})
}

// train runs the trainers and the faults side by side.
func (r *run) train(ctx context.Context, api *client.Client) {
	ctx, cancel := context.WithTimeout(ctx, seconds(r.Seconds+float64(r.Commands.Most)*r.Commands.EveryS)+patience)
	defer cancel()
	r.start, r.lasting = time.Now(), ctx
	r.livingWorkers.Store(int64(r.Fleet.WorkerCount()))
	go r.countWorkers(ctx, api)
	var faulting, training sync.WaitGroup
	faulting.Go(func() { r.inject(ctx) })
	if r.Tenants != nil {
		faulting.Go(func() { r.complain(r.flood(ctx, api)) })
	}

	t := &trainer{run: r, api: api}
	life, kill := context.WithCancel(ctx)
	defer kill()
	training.Go(func() { t.launch(life); kill() })
	if r.Pause != nil && r.sleepUntil(ctx, r.Pause.AtS) == nil {
		r.killTrainer(life, kill)
		r.complain(r.pause(ctx))
		training.Wait()
		r.complain((&trainer{run: r, api: api, generation: 1}).takeOver(ctx))
	}
	training.Wait()
	r.grading.Wait()
	faulting.Wait()
	r.complain(errors.Join(t.timeAlone(ctx), t.rereadResults(ctx), api.KillRun(ctx, r.template.Run)))
}

func (r *run) inject(ctx context.Context) {
	clock := history.NewClock(0)
	for _, outcome := range r.rig.Inject(ctx, clock, r.start, func(news string) { log.Printf("%.0f s: %s", r.now(), news) }) {
		if f := outcome.Done; outcome.Err == nil {
			r.record.Faults = append(r.record.Faults, oracle.Fault{Do: f.Do, Nodes: f.Nodes, FromS: f.From.Sub(clock.At(r.start)).Seconds()})
		}
	}
}

func (r *run) countWorkers(ctx context.Context, api *client.Client) {
	for r.sleepUntil(ctx, r.now()+1) == nil {
		if fleet, err := api.Fleet(ctx); err == nil {
			r.livingWorkers.Store(int64(len(fleet.Workers)))
		}
	}
}

func (r *run) lanes() int { return r.Density.Live / oracle.GroupSize }

// hasRoomFor keeps the density of the workers that are left after a loss.
func (r *run) hasRoomFor(lane int) bool {
	return lane*r.Fleet.WorkerCount() < r.lanes()*int(r.livingWorkers.Load())
}

func (r *run) nextGroup() int { return r.Cold.Count/oracle.GroupSize + int(r.groups.Add(1)) - 1 }

// peakMiB is 0 unless it is a lane's turn to peak, which lasts for two commands.
func (r *run) peakMiB(lane int) int {
	turn, part := math.Modf(r.now() / r.Density.PeakEveryS)
	if turn > 0 && int(turn)%r.lanes() == lane && part*r.Density.PeakEveryS < 2*r.Commands.EveryS {
		return r.Density.PeakMiB
	}
	return 0
}

func seconds(s float64) time.Duration { return workload.Seconds(s).Duration() }

func (r *run) now() float64 { return time.Since(r.start).Seconds() }

func (r *run) sleepUntil(ctx context.Context, s float64) error {
	select {
	case <-ctx.Done():
	case <-time.After(seconds(s - r.now())):
	}
	return ctx.Err()
}

// note changes what the run's goroutines share.
func (r *run) note(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change()
}

func (r *run) complain(err error) {
	if err != nil {
		r.note(func() { r.record.Errors = append(r.record.Errors, fmt.Sprintf("%.1f s: %v", r.now(), err)) })
	}
}

func (r *run) begin(number int) *oracle.Rollout {
	o := &oracle.Rollout{Number: number}
	r.note(func() { r.record.Rollouts = append(r.record.Rollouts, o) })
	return o
}

func (r *run) answered(o *oracle.Rollout, b *box) {
	o.Worker, o.AnsweredS = b.worker, r.now()
	r.note(func() {
		r.acting[o.Number] = b
		if p := r.record.Pause; p != nil && o.DueS < p.CalledS { // it answered as its trainer was killed
			p.Sleepers[o.Number] = &oracle.Sleeper{}
		}
	})
}

// leaves ends a rollout's acting, unless its trainer has been killed: it is then the next one's.
func (r *run) leaves(trainer context.Context, o *oracle.Rollout) (left bool) {
	r.note(func() {
		if left = trainer.Err() == nil; left {
			delete(r.acting, o.Number)
		}
	})
	return left
}

func (r *run) noteFetched(ctx context.Context, worker string) {
	_, page, err := r.fetch(ctx, http.MethodGet, r.metricsURL(r.rig.Node(worker).MetricsAddress), "")
	r.complain(err)
	var total float64
	for _, series := range fetchedSeries.FindAllSubmatch(page, -1) {
		n, err := strconv.ParseFloat(string(series[1]), 64)
		r.complain(err)
		total += n
	}
	r.note(func() { r.record.FetchedBytes[worker] = max(r.record.FetchedBytes[worker], int64(total)) })
}
