package feed

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/async/progress"
	"github.com/swarmbox/swarmbox/internal/rpc"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// An extent larger than this is worth a call of its own.
	maxRecalledBytes = 256 << 10
	// A call of Recall is closed to further requests once it is this large.
	fullRecallBytes = 2 << 20
)

// couriers batch the fetches of small extents from the collectors' memory. With many runs, nearly every result is its own
// extent. So there is one call at a time to each collector, with all the requests that arrived during the last.
type couriers struct {
	mu      sync.Mutex
	waiting map[rpc.Target][]*recallRequest // by collector; a key is present while that collector's goroutine runs
}

// A recallRequest is what one shard wants of one collector.
type recallRequest struct {
	ctx     context.Context
	extents []*nodev1.Extent
	entries []int // the index of each
	bytes   int
	data    chan [][]byte
}

// recall returns the bytes of each entry whose writer still has them, and nil for the others.
func (r *Reader) recall(ctx context.Context, cell uint32, entries []*nodev1.FeedEntry) [][]byte {
	recallRequests := map[string]*recallRequest{}
	for i, entry := range entries {
		if e := entry.Results; e.GetCollector() != "" && e.Length <= maxRecalledBytes {
			to := recallRequests[e.Collector]
			if to == nil {
				to = &recallRequest{ctx: ctx, data: make(chan [][]byte, 1)}
				recallRequests[e.Collector] = to
			}
			to.extents, to.entries, to.bytes = append(to.extents, rangeOf(e)), append(to.entries, i), to.bytes+int(e.Length)
		}
	}
	for address, e := range recallRequests {
		collector := rpc.Target{Address: address, Cell: cell}
		r.couriers.mu.Lock()
		waiting, out := r.couriers.waiting[collector]
		r.couriers.waiting[collector] = append(waiting, e)
		r.couriers.mu.Unlock()
		if !out {
			go r.runRecallRequests(collector)
		}
	}
	recalled := make([][]byte, len(entries))
	for _, e := range recallRequests {
		select {
		case data := <-e.data:
			for i := range data {
				recalled[e.entries[i]] = data[i]
			}
		case <-ctx.Done():
		}
	}
	return recalled
}

func (r *Reader) runRecallRequests(collector rpc.Target) {
	for {
		batch := r.couriers.take(collector)
		if batch == nil {
			return
		}
		data := r.callRecall(collector, batch)
		for _, e := range batch {
			n := min(len(e.extents), len(data))
			e.data <- data[:n]
			data = data[n:]
		}
	}
}

// callRecall returns nil if the collector is silent or fails. A call that is overdue goes on, to learn when the collector is back.
func (r *Reader) callRecall(collector rpc.Target, batch []*recallRequest) [][]byte {
	patience, silent := r.paces.get(collector)
	if silent {
		return nil
	}
	req := &nodev1.RecallRequest{}
	for _, e := range batch {
		req.Extents = append(req.Extents, e.extents...)
	}
	ctx, cancel := progress.Watch(context.Background(), env.Env{}, fetchTimeout)
	ctx, stalled, stop := watchAside(progress.Listen(ctx, func() { r.couriers.noteProgress(collector, batch) }), patience)
	defer stop()
	answer, sentAt := make(chan *nodev1.RecallResponse, 1), time.Now()
	go func() {
		resp, _ := nodev1.NewCollectorClient(r.peers.Conn(collector)).Recall(ctx, req) // its readers go to the store
		answer <- resp
	}()
	take := func(resp *nodev1.RecallResponse) [][]byte {
		defer cancel()
		if len(resp.GetData()) != len(req.Extents) {
			return nil
		}
		r.paces.answered(collector, time.Since(sentAt))
		progress.Note(ctx)
		return resp.Data
	}
	select {
	case resp := <-answer:
		return take(resp)
	case <-stalled:
		r.paces.fellSilent(collector)
		go func() { take(<-answer) }()
		return nil
	}
}

// noteProgress keeps the shards of a batch, and those in line behind it, from giving up.
func (c *couriers) noteProgress(collector rpc.Target, batch []*recallRequest) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, e := range slices.Concat(batch, c.waiting[collector]) {
		progress.Note(e.ctx)
	}
}

// take returns a collector's next batch of requests. If it returns nil, that collector's goroutine must end.
func (c *couriers) take(collector rpc.Target) []*recallRequest {
	c.mu.Lock()
	defer c.mu.Unlock()
	waiting, n := slices.DeleteFunc(c.waiting[collector], func(e *recallRequest) bool { return e.ctx.Err() != nil }), 0
	if len(waiting) == 0 {
		delete(c.waiting, collector)
		return nil
	}
	for bytes := 0; n < len(waiting) && bytes < fullRecallBytes; n++ {
		bytes += waiting[n].bytes
	}
	c.waiting[collector] = waiting[n:]
	return waiting[:n]
}
