// Package load offers a workload to a cluster through the shipped Go client, and records every call and
// every result in a history. It is open-loop: no call waits for an earlier one. It judges nothing.
package load

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
	"github.com/swarmbox/swarmbox/internal/lab/history"
)

const (
	// maxCallsInFlight bounds memory when the cluster stops answering. At the bound the generator
	// falls behind and says so; latencies still count from the intended times.
	maxCallsInFlight = 50_000
	// maxIdleCallers bounds the goroutines that are kept between calls, with their grown stacks.
	maxIdleCallers = 10_000
	// maxUnstarted bounds the calls that wait for a thread. A generator that is behind would otherwise
	// start thousands before it read any answer, and take its schedulers for silent.
	maxUnstarted = 256
)

// Config is the same for every shard of a load, but for Shard, History and Clock.
type Config struct {
	Workload   *workload.Workload
	Schedulers []Scheduler
	// CAFile and Token are as in client.Config.
	CAFile, Token string
	History       *history.Writer
	Clock         history.Clock

	// Registry is the HOST:PORT that has the workload's images, if it has any.
	Registry string
	// Tag starts the names of runs and keys. It must be new to the cluster.
	Tag string
	// This process is shard Shard of Shards. Shards share the runs, and take turns with the calls
	// and with the feeds' partitions.
	Shard, Shards int
	// Faulty says that there will be faults, after which results may come late.
	Faulty bool
	// Readers is about how many partitions all the feeds have together. Zero chooses by the load.
	Readers int
	// OnIdle, if set, is called once the load is over and the cluster has had nothing to do for a moment. It may be called again.
	OnIdle func()
}

// A Scheduler is where one can be reached, and its name in the history.
type Scheduler struct{ Name, Address string }

// A Generator is one shard of a load.
type Generator struct {
	Config
	clients
	runs     []string
	accepted *recent
	later    agenda
	readers  []*reader
	meter    *meter
	tenants  []*Generator
	// lastExit is when, left alone, the longest-lived sandbox so far should end.
	lastExit atomic.Int64

	offered     chan struct{} // closed when the phases and the faults are over
	inFlight    chan struct{}
	unstarted   chan struct{}
	idleCallers chan chan func(context.Context)
	// calls are creates and kills, which must be settled before the end. helpers run until then.
	calls, helpers sync.WaitGroup
}

// New connects to the schedulers. The caller must Close the generator.
func New(ctx context.Context, config Config) (*Generator, error) {
	if config.Shard < 0 || config.Shard >= config.Shards {
		return nil, fmt.Errorf("there is no shard %d of %d", config.Shard, config.Shards)
	}
	if config.Workload.Images != nil && config.Registry == "" {
		return nil, errors.New("a workload with images needs the registry of swarmbox bench or swarmbox bench machine")
	}
	g := &Generator{
		Config: config, inFlight: make(chan struct{}, maxCallsInFlight), unstarted: make(chan struct{}, maxUnstarted),
		offered: make(chan struct{}), idleCallers: make(chan chan func(context.Context), maxIdleCallers),
	}
	for i := range g.Workload.Runs.Count {
		g.runs = append(g.runs, fmt.Sprintf("%s-run%d", g.Tag, i))
	}
	g.accepted = newRecent(g.Workload, g.Shards)
	g.readers = g.dealReaders()
	g.meter = &meter{}
	g.meter.init()
	if err := g.connect(ctx); err != nil {
		return nil, err
	}
	if err := g.addTenants(ctx); err != nil {
		g.Close()
		return nil, err
	}
	return g, nil
}

// Run offers the phases from start on. Once they are over and calm is closed, which says that no
// fault is still to end, it waits for the sandboxes or cancels them, and reads the feeds dry.
// It returns an error if it gave up on that; the history then shows what is missing.
func (g *Generator) Run(ctx context.Context, start time.Time, calm <-chan struct{}) error {
	var tenants errgroup.Group
	for _, own := range g.tenants {
		tenants.Go(func() error { return own.run(ctx, start, calm) })
	}
	return errors.Join(g.run(ctx, start, calm), tenants.Wait())
}

func (g *Generator) run(ctx context.Context, start time.Time, calm <-chan struct{}) error {
	ctx, stop := context.WithCancel(ctx)
	defer g.helpers.Wait()
	defer stop()
	for _, r := range g.readers {
		g.helpers.Go(func() { g.follow(ctx, r) })
	}
	g.helpers.Go(func() { g.readStatuses(ctx) })

	calls, giveUp := context.WithCancel(ctx)
	defer giveUp()
	g.calls.Go(func() { g.followUp(calls, g.offered) })
	for n := range g.Workload.Guests {
		g.calls.Go(func() { g.runGuests(calls, n) })
	}
	for n := range g.Workload.Pausers {
		g.calls.Go(func() { g.pauseAgainAndAgain(calls, n) })
	}
	for n := range g.Workload.Packers {
		g.calls.Go(func() { g.takeTurns(calls, n) })
	}
	for range g.Workload.Scorers {
		g.calls.Go(func() { g.score(calls) })
	}
	if g.Workload.NetworkChangers > 0 {
		g.calls.Go(func() { g.changeNetworks(calls) })
	}
	if len(g.tenants) > 0 {
		g.calls.Go(func() { g.trespass(calls) })
	}
	trainers := g.startTrainers(ctx, start)
	g.startBuilders(calls)
	g.startForkers(calls)
	g.startGroupers(calls)
	g.offer(calls, start)
	select {
	case <-calm:
	case <-ctx.Done():
	}
	close(g.offered)
	wait := patience
	if g.Workload.Then == workload.Wait {
		wait += max(0, history.Time(g.lastExit.Load()).Sub(g.Clock.Now())) // kills are still to come
	}
	timer := time.AfterFunc(wait, giveUp)
	g.calls.Wait()
	g.dismissCallers()
	var unsettled error
	if !timer.Stop() {
		unsettled = errors.New("some creates or kills never got a definite answer")
	}
	return errors.Join(unsettled, g.finish(ctx), trainers.finish())
}

// offer sends this shard's calls, each at its time.
func (g *Generator) offer(ctx context.Context, start time.Time) {
	var turn, nextSeq int
	for call := range g.Workload.Calls() {
		firstSeq, mine := nextSeq, turn%g.Shards == g.Shard
		turn, nextSeq = turn+1, nextSeq+call.Creates
		if !mine {
			continue
		}
		intended := start.Add(call.At)
		if !ctxtime.Sleep(ctx, time.Until(intended)) {
			return
		}
		g.spawn(ctx, func(ctx context.Context) { g.offerBatch(ctx, firstSeq, call.Creates, g.Clock.At(intended)) })
	}
	ctxtime.Sleep(ctx, time.Until(start.Add(g.Workload.Length())))
}

// spawn makes a call in the background, once there is room for it. Every call must have the same ctx.
func (g *Generator) spawn(ctx context.Context, call func(context.Context)) {
	g.inFlight <- struct{}{}
	g.unstarted <- struct{}{}
	g.calls.Add(1)
	select {
	case caller := <-g.idleCallers:
		caller <- call
	default:
		go g.keepCalling(ctx, call)
	}
}

func (g *Generator) keepCalling(ctx context.Context, call func(context.Context)) {
	ctx, cancel := context.WithCancel(ctx) // or all calls would queue for the lock of one context
	context.AfterFunc(ctx, cancel)         // it ends only with the load, since racers and agents outlive their calls
	for next := make(chan func(context.Context), 1); call != nil; call = <-next {
		<-g.unstarted
		call(ctx)
		<-g.inFlight
		select {
		case g.idleCallers <- next:
		default:
			close(next)
		}
		g.calls.Done()
	}
}

// dismissCallers is for when no call is open.
func (g *Generator) dismissCallers() {
	for len(g.idleCallers) > 0 {
		close(<-g.idleCallers)
	}
}
