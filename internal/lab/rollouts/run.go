package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
	"github.com/swarmbox/swarmbox/internal/lab/rollouts/oracle"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// patience is how long a call is retried, and how long the last rollouts have beyond their commands' time.
const patience = 5 * time.Minute

// A run is the cluster, and the observer that outlives its trainers.
type run struct {
	*oracle.Workload
	*testBed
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

// perform runs a workload on a cluster whose workers have none of its images.
func perform(ctx context.Context, w *oracle.Workload, bed *testBed) (*oracle.Record, error) {
	r := &run{
		Workload: w, testBed: bed, template: &apiv1.CreateRequest{}, acting: map[int]*box{}, results: map[string]oracle.Verdict{},
		record: &oracle.Record{Workload: w, Machines: map[string]oracle.Machine{}},
	}
	if err := protojson.Unmarshal(w.Sandbox, r.template); err != nil {
		return nil, fmt.Errorf("the workload's sandbox: %w", err)
	}
	r.template.Run = w.Name
	api, err := client.New(r.config)
	if err != nil {
		return nil, err
	}
	defer api.Close()
	if err := r.prepare(ctx); err != nil {
		return nil, err
	}
	if r.launchAfter != "" {
		log.Printf("waiting for %s", r.launchAfter)
		for range ctxtime.Ticks(ctx, 100*time.Millisecond) {
			if _, err := os.Stat(r.launchAfter); err == nil {
				break
			}
		}
	}
	if *coldLaunches > 0 {
		return nil, r.timeColdLaunches(ctx, api)
	}
	r.train(ctx, api)
	return r.record, ctx.Err()
}

// prepare does all that comes before the clock starts.
func (r *run) prepare(ctx context.Context) (err error) {
	began := time.Now()
	if r.images, err = r.awaitImages(ctx); err != nil {
		return fmt.Errorf("prepare the images: %w", err)
	}
	r.record.LayerBytes = r.images.LayerBytes
	if r.record.StoreBytes, err = r.storeBytes(ctx); err != nil {
		return fmt.Errorf("measure the store: %w", err)
	}
	log.Printf("made and stored %d images, of %d MB in the store, in %.0f s", r.Images.Count, r.record.StoreBytes/1e6, time.Since(began).Seconds())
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
	r.start = time.Now().Add(r.lead)
	log.Printf("the launch is due at %.1f, in seconds since 1970", float64(r.start.UnixMilli())/1000)
	ctx, cancel := context.WithTimeout(ctx, r.lead+seconds(r.Seconds+float64(r.Commands.Most)*r.Commands.EveryS)+patience)
	defer cancel()
	r.lasting = ctx
	_ = r.sleepUntil(ctx, 0) // every call sees its error
	metering, stopMetering := context.WithCancel(ctx)
	var meter sync.WaitGroup
	meter.Go(func() { r.meterMachines(metering) })
	defer meter.Wait()
	defer stopMetering()
	r.livingWorkers.Store(int64(r.Fleet.WorkerCount()))
	go r.countWorkers(ctx, api)
	go r.logProgress(ctx)
	var faulting, training sync.WaitGroup
	faulting.Go(func() {
		done, err := r.faults(ctx, r.start)
		r.complain(err)
		r.note(func() { r.record.Faults = done })
	})
	if r.Tenants != nil {
		faulting.Go(func() { r.complain(r.flood(ctx, api)) })
	}

	t := &trainer{run: r, api: api}
	life, kill := context.WithCancel(ctx)
	defer kill()
	training.Go(func() { t.launch(life); kill() })
	if r.Pause != nil && r.sleepUntil(ctx, r.Pause.AtS) == nil {
		endSpanning := t.spanPause(ctx)
		r.killTrainer(life, kill)
		r.complain(r.pause(ctx))
		endSpanning()
		training.Wait()
		r.complain((&trainer{run: r, api: api, generation: 1}).takeOver(ctx))
	}
	training.Wait()
	r.grading.Wait()
	faulting.Wait()
	r.complain(errors.Join(t.timeAlone(ctx), t.rereadResults(ctx), api.KillRun(ctx, r.template.Run)))
}

func (r *run) countWorkers(ctx context.Context, api *client.Client) {
	for r.sleepUntil(ctx, r.now()+1) == nil {
		if fleet, err := api.Fleet(ctx); err == nil {
			living := map[string]bool{}
			for _, w := range fleet.Workers {
				if w.Capacity.GetSlots() >= oracle.GroupSize { // a smaller one is there to be a witness
					living[firstName(w.Name)] = true
				}
			}
			r.livingWorkers.Store(int64(len(living)))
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

// leaves ends a rollout's acting, unless its trainer has been killed: a live one is then the next one's.
func (r *run) leaves(trainer context.Context, o *oracle.Rollout, b *box) (left bool) {
	r.note(func() {
		if left = trainer.Err() == nil || b.hasEnded; left {
			delete(r.acting, o.Number)
		}
		if p := r.record.Pause; p != nil && trainer.Err() != nil && b.hasEnded {
			delete(p.Sleepers, o.Number)
		}
	})
	return left
}

// countReads returns a function that records how often the store has been read meanwhile.
func (r *run) countReads(ctx context.Context) (stop func()) {
	before, beforeErr := r.storeReads(ctx)
	return func() {
		after, err := r.storeReads(ctx)
		if err = errors.Join(beforeErr, err); err != nil {
			r.complain(fmt.Errorf("count the store's reads: %w", err))
			return
		}
		r.note(func() { r.record.LaunchReads = new(after - before) })
	}
}
