package load

import (
	"context"
	"io"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
	"github.com/swarmbox/swarmbox/internal/lab/history"
	"github.com/swarmbox/swarmbox/internal/platform/ctxtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	// What one reader is given at the workload's peak. It can do several times as much.
	readerBytesPerS   = 10e6
	readerResultsPerS = 5000

	feedWait = 500 * time.Millisecond
	// A reader moves on after this long, so that a few schedulers do not carry all the bytes.
	feedStay = 5 * time.Second
	// A page that is on its way is worth waiting for, in case its scheduler was only busy.
	silentGrace = time.Second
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
	request := &apiv1.ReadFeedRequest{Run: r.run, Partition: r.partition, Partitions: r.partitions, WaitS: feedWait.Seconds()}
	s, silent := g.schedulers.pick(nil)
	caughtUp := g.Clock.Now()
	for failures, since := 0, g.Clock.Now(); ctx.Err() == nil; {
		sent := g.Clock.Now()
		if sent.Sub(since) > feedStay {
			s, silent = g.schedulers.pick(nil)
			since = sent
		}
		err := s.readFeed(ctx, silent, request, func(page *apiv1.ReadFeedResponse) {
			failures, request.Cursor = 0, page.Cursor
			if len(page.Results)+len(page.Lost)+len(page.ResultLost) == 0 {
				r.dryAt.Store(int64(sent))
				caughtUp = sent
			} else {
				g.recordPage(r, page)
			}
		})
		if err != nil {
			if codeOf(err) != apiv1.Error_unavailable {
				g.meter.sawError(err)
				g.History.Add(&history.Visit{Run: r.run, CaughtUp: caughtUp, At: g.Clock.Now(), Code: codeOf(err)})
			}
			ctxtime.Sleep(ctx, backoff(failures))
			failures++
			s, silent = g.schedulers.pick(s)
		}
	}
}

// readFeed takes each page of one stream. It gives up if the scheduler falls silent, which the
// cursor makes safe.
func (s *scheduler) readFeed(ctx context.Context, silent <-chan struct{}, request *apiv1.ReadFeedRequest, take func(*apiv1.ReadFeedResponse)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-silent:
			ctxtime.Sleep(ctx, silentGrace)
			cancel()
		case <-ctx.Done():
		}
	}()
	var stream apiv1.Swarmbox_ReadFeedStreamClient
	var page *apiv1.ReadFeedResponse
	receive := func(onePage context.Context) (err error) {
		defer context.AfterFunc(onePage, cancel)()
		if stream == nil {
			if stream, err = s.feed.ReadFeedStream(ctx, request); err != nil {
				return err
			}
		}
		if page, err = stream.Recv(); err == io.EOF {
			return nil
		}
		return err
	}
	for {
		if err := s.call(ctx, feedWait, receive); err != nil || page == nil {
			return err
		}
		take(page)
	}
}

func (g *Generator) recordPage(r *reader, page *apiv1.ReadFeedResponse) {
	now, bytes := g.Clock.Now(), 0
	for _, result := range page.Results {
		record := history.ResultOf(r.run, result, now)
		g.History.Add(record)
		bytes += len(result.Stdout)
		place := r.seen
		if r.seen++; place >= sampledResults {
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
	g.meter.read(len(page.Results), bytes, len(page.Lost)+len(page.ResultLost))
}

// lookAgain fetches a reader's sample by ID, to show that what was once read is still stored.
func (g *Generator) lookAgain(ctx context.Context, r *reader) {
	for i := range r.sample {
		first := r.sample[i].Load()
		if first == nil {
			continue
		}
		var result *apiv1.Result
		err := g.schedulers.insist(ctx, func(ctx context.Context, api apiv1.SwarmboxClient) (err error) {
			result, err = api.GetResult(ctx, &apiv1.WaitRequest{Id: first.ID})
			return err
		})
		record := &history.Result{Run: r.run, Key: first.Key, ID: first.ID, At: g.Clock.Now(), Code: codeOf(err)}
		if err == nil {
			record = history.ResultOf(r.run, result, record.At)
		}
		record.Again = true
		g.History.Add(record)
	}
}
