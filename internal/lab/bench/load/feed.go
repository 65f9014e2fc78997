package load

import (
	"context"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
	"github.com/swarmbox/swarmbox/internal/lab/history"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	// What one reader is given at the workload's peak. It can do several times as much.
	readerBytesPerS   = 10e6
	readerResultsPerS = 5000

	feedWait = 500 * time.Millisecond
	// Each reader keeps a fair sample of this many results, for a second look at the end.
	sampledResults = 32
)

// A reader follows one partition of one run's feed.
type reader struct {
	run                   string
	partition, partitions uint32
	// dryAt is when it last sent a read that found nothing new.
	dryAt atomic.Int64

	seen   int
	sample [sampledResults]atomic.Pointer[history.Result]
}

// dealReaders splits each run's feed by the run's share of the load, and returns this shard's parts.
func (g *Generator) dealReaders() (mine []*reader) {
	w := g.Workload
	total := float64(g.Readers)
	if total == 0 {
		peak, _ := w.PeakPhase()
		total = max(float64(2*g.Shards), peak.CreatesPerS/readerResultsPerS, peak.CreatesPerS*w.ResultBytes.Mean()/readerBytesPerS)
	}
	turn := 0
	for i, run := range g.runs {
		partitions := uint32(max(1, math.Ceil(total*workload.ZipfShare(w.Runs.Zipf, len(g.runs), i))))
		for partition := range partitions {
			if turn%g.Shards == g.Shard {
				mine = append(mine, &reader{run: run, partition: partition, partitions: partitions})
			}
			turn++
		}
	}
	return mine
}

// follow reads a partition until ctx ends.
func (g *Generator) follow(ctx context.Context, r *reader) {
	feed := client.Feed{Run: r.run, Partition: r.partition, Partitions: r.partitions, Wait: feedWait}
	caughtUp := g.Clock.Now()
	var sent history.Time
	ctx = client.Observing(ctx, func(try client.Attempt) { sent = g.Clock.At(try.Sent) })
	for {
		for page, err := range g.insistent.Follow(ctx, feed) {
			switch {
			case ctx.Err() != nil && err != nil:
				return
			case err != nil:
				g.meter.sawError(err)
				g.History.Add(&history.Visit{Run: r.run, CaughtUp: caughtUp, At: g.Clock.Now(), Code: codeOf(err)})
				if codeOf(err) == apiv1.Error_bad_request { // a cell has begun a new life; the checker says whether one had
					feed.Cursor = ""
				}
			case len(page.Results)+len(page.Lost)+len(page.ResultLost) == 0:
				r.dryAt.Store(int64(sent))
				feed.Cursor, caughtUp = page.Cursor, sent
			default:
				feed.Cursor = page.Cursor
				g.recordPage(r, page)
			}
		}
		ctxtime.Sleep(ctx, feedWait)
	}
}

func (g *Generator) recordPage(r *reader, page *apiv1.ReadFeedResponse) {
	now, bytes := g.Clock.Now(), 0
	for _, result := range page.Results {
		record := history.ResultOf(r.run, result, now)
		g.History.Add(record)
		bytes += len(result.Stdout)
		place := r.seen
		r.seen++
		if place >= sampledResults {
			place = rand.IntN(r.seen)
		}
		if place < sampledResults {
			r.sample[place].Store(record)
		}
	}
	for _, id := range page.Lost {
		g.History.Add(&history.Loss{Run: r.run, ID: id, At: now})
	}
	g.accepted.noteLost(page.Lost, page.ResultLost)
	for _, id := range page.ResultLost {
		g.History.Add(&history.Loss{Run: r.run, ID: id, At: now, Exited: true})
	}
	g.meter.read(len(page.Results), bytes, len(page.Lost), len(page.ResultLost))
}

// lookAgain fetches a reader's sample by ID, to show that what was once read is still stored.
func (g *Generator) lookAgain(ctx context.Context, r *reader) {
	for i := range r.sample {
		first := r.sample[i].Load()
		if first == nil {
			continue
		}
		result, err := g.insistent.Result(ctx, first.ID)
		record := &history.Result{Run: r.run, Key: first.Key, ID: first.ID, At: g.Clock.Now(), Code: codeOf(err)}
		if err == nil {
			record = history.ResultOf(r.run, result, record.At)
		}
		record.Again = true
		g.History.Add(record)
	}
}
