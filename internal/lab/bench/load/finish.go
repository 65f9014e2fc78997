package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
	"github.com/swarmbox/swarmbox/internal/lab/history"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	// patience is how long the end of a run may go without progress. It is more than any promise
	// allows, so that giving up is never what breaks one.
	patience  = 75 * time.Second
	pollEvery = 250 * time.Millisecond

	// startGrace lets the last sandboxes start before their runs are cancelled.
	startGrace    = 2 * time.Second
	recancelEvery = 10 * time.Second

	// The feeds must stay dry for a while. After a fault, a worker that has come back may be about
	// to ship, or to be declared lost. And a shard cannot tell what the others are still owed.
	quietAlone = 500 * time.Millisecond
	quietLong  = 15 * time.Second
	// A worker that was fenced with no fault still has its disk, and so owes its recorded results within 60 s.
	quietAfterFence = 65 * time.Second

	// So many sandboxes, and the lost ones, have their keys sent again and their states read at the end.
	lastLooks     = 1000
	lastLookBatch = 100
)

// finish ends a run whose creates are all settled.
func (g *Generator) finish(ctx context.Context) error {
	if g.Workload.Then == workload.Cancel {
		ctxtime.Sleep(ctx, startGrace)
	}
	if err := g.drain(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var looking sync.WaitGroup
	for _, r := range g.readers {
		looking.Go(func() { g.lookAgain(ctx, r) })
	}
	g.repeatSome(ctx)
	looking.Wait()
	return nil
}

// drain returns when there is nothing more to read. The cluster's own counts only tell it when to
// stop: if they are wrong, the checker finds results missing.
func (g *Generator) drain(ctx context.Context) error {
	quiet := quietAlone
	if g.Shards > 1 || g.Faulty {
		quiet = quietLong
	}
	countable := g.Shards == 1 && !g.Workload.Does(workload.Rebuild, workload.AcceptLoss, workload.RollBack, workload.AcceptKeyLoss)
	var cancelledAt history.Time
	var delivered int64
	progressAt := g.Clock.Now()
	busyAt := progressAt
	for {
		now, totals := g.Clock.Now(), g.Totals()
		if totals.Results+totals.Losses > delivered {
			delivered, progressAt, busyAt = totals.Results+totals.Losses, now, now
		}
		if totals.ResultsLost > 0 && !g.Faulty {
			quiet = quietAfterFence
		}
		running, idle := g.askCluster(ctx)
		if !idle || countable && delivered < totals.Accepted {
			busyAt = now
		}
		if g.Workload.Then == workload.Wait {
			progressAt = max(progressAt, history.Time(g.lastExit.Load()))
			if g.Shards > 1 && running {
				progressAt = max(progressAt, now) // another shard's may be the last to end
			}
		} else if cancelledAt == 0 || running && now.Sub(max(cancelledAt, progressAt)) > recancelEvery {
			bystanders := min(max(g.Workload.Runs.Bystanders, 0), len(g.runs))
			if g.cancelRuns(ctx, g.runs[bystanders:]) {
				g.cancelRuns(ctx, g.runs[:bystanders])
			}
			cancelledAt, busyAt = now, g.Clock.Now()
		}
		if g.OnIdle != nil && now.Sub(busyAt) > quietAlone {
			g.OnIdle()
		}
		switch {
		case !slices.ContainsFunc(g.readers, func(r *reader) bool { return history.Time(r.dryAt.Load()) <= busyAt }) && now.Sub(busyAt) > quiet:
			return nil
		case now.Sub(progressAt) > patience+max(quiet-quietLong, 0):
			return errors.New("results stopped coming before every sandbox was accounted for")
		case !ctxtime.Sleep(ctx, pollEvery):
			return context.Cause(ctx)
		}
	}
}

// askCluster says whether any sandbox of the runs is running, and whether all is known to be over.
func (g *Generator) askCluster(ctx context.Context) (running, idle bool) {
	runs, runsErr := g.once.Runs(ctx)
	cells, cellsErr := g.once.Cells(ctx)
	running = slices.ContainsFunc(runs, func(r *apiv1.Run) bool { return r.Counts.GetRunning() > 0 && slices.Contains(g.runs, r.Name) })
	backlog := slices.ContainsFunc(cells, func(c *apiv1.Fleet_Cell) bool { return c.Backlog > 0 })
	return running, runsErr == nil && cellsErr == nil && !running && !backlog
}

// cancelRuns reports whether all its calls returned in time.
func (g *Generator) cancelRuns(ctx context.Context, runs []string) bool {
	ctx, cancel := context.WithTimeout(ctx, recancelEvery)
	defer cancel()
	var killing sync.WaitGroup
	for _, run := range runs {
		killing.Go(func() { g.kill(ctx, history.Kill{Run: run}) })
	}
	killing.Wait()
	return ctx.Err() == nil
}

// repeatSome shows that keys and states have outlived their sandboxes, and whatever faults there were.
func (g *Generator) repeatSome(ctx context.Context) {
	d, rng := newDice(), rand.New(rand.NewPCG(g.Workload.Seed, 1))
	var repeats []*create
	var reads []history.Read
	look := func(seq int, id string) {
		if g.Workload.Fleet.RetentionS == 0 { // or the key may be free, and nobody would read its new sandbox
			repeats = append(repeats, newCreate(g.job(d, seq), history.Repeat))
		}
		reads = append(reads, history.Read{Key: g.key(seq), ID: id})
	}
	g.accepted.eachLost(look)
	for range lastLooks / g.Shards {
		if seq, id, ok := g.accepted.draw(rng, 0); ok {
			look(seq, id)
		}
	}
	for batch := range slices.Chunk(repeats, lastLookBatch) {
		g.settle(ctx, g.insistent, batch, g.Clock.Now())
	}
	for batch := range slices.Chunk(reads, maxReadBatch) {
		g.read(ctx, batch)
	}
	g.calls.Wait()
}
