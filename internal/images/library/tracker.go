package library

import (
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// Of each layer, the latest maxHolders are remembered, and a worker is told of holdersTold.
	maxHolders, holdersTold = 64, 4
	maxTracked              = 16 << 10
	// A layer's start-up set is the chunks that most of its latest reports have.
	reportsKept = 3
	// recallStartupWithin bounds the wait for the store, since a start can do without.
	recallStartupWithin, saveStartupEvery = 500 * time.Millisecond, time.Minute
	startupPart                           = "startup"
)

// A tracker knows who has lately had each layer, and what of it is read first. It is only advice, since workers check what they are sent.
type tracker struct {
	mu     sync.Mutex
	layers map[string]*tracked // by key
}

type tracked struct {
	recall          sync.Once
	holders         []*nodev1.LayerHolder // oldest first
	relays          relays
	reports         []*nodev1.StartupReads
	saving, unsaved bool
	point           uint64 // see points.go
	imagesAtPoint   int
}

// FindLayer names some workers that have a layer, and its start-up set. To a caller that has some of the layer, it names relays in place of that.
// Or else it notes what the caller has read.
func (l *Library) FindLayer(req *nodev1.FindLayerRequest) (*nodev1.FindLayerResponse, error) {
	if len(req.Sha256) != len(images.Sum{}) || len(req.Reads.GetChunks()) > images.MaxStartupChunks {
		return nil, sandbox.BadRequest("a layer is named by its SHA-256, and a report has at most %d chunks", images.MaxStartupChunks)
	}
	key, resp := hex.EncodeToString(req.Sha256), &nodev1.FindLayerResponse{}
	layer := l.tracker.find(key)
	layer.recall.Do(func() { layer.reports = l.recallStartup(key) })
	l.tracker.mu.Lock()
	defer l.tracker.mu.Unlock()
	switch {
	case req.Holder.GetWorker() != nil:
		others := slices.DeleteFunc(layer.holders, func(h *nodev1.LayerHolder) bool { return h.Worker.Address == req.Holder.Worker.Address })
		layer.holders = append(others[max(0, len(others)+1-maxHolders):], req.Holder)
		if resp.Holders = layer.someHolders(); req.IsFetching {
			resp.Relays = layer.relays.hear(req.Holder.Worker, time.Now())
		}
	case req.Reads != nil:
		others := slices.DeleteFunc(layer.reports, func(r *nodev1.StartupReads) bool { return r.Mount == req.Reads.Mount })
		layer.reports, layer.unsaved = append(others[max(0, len(others)+1-reportsKept):], req.Reads), true
		if !layer.saving {
			layer.saving = true
			go l.saveStartup(key, layer)
		}
	default:
		resp.Holders, resp.StartupChunks = layer.someHolders(), layer.startupChunks()
	}
	return resp, nil
}

func (t *tracker) find(key string) *tracked {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.layers == nil {
		t.layers = map[string]*tracked{}
	}
	if t.layers[key] == nil {
		makeRoom(t.layers, maxTracked)
		t.layers[key] = &tracked{}
	}
	return t.layers[key]
}

// someHolders puts those that have all of the layer first.
func (t *tracked) someHolders() (some []*nodev1.LayerHolder) {
	for _, hasAll := range []bool{true, false} {
		for _, i := range rand.Perm(len(t.holders)) {
			if t.holders[i].HasAll == hasAll && len(some) < holdersTold {
				some = append(some, t.holders[i])
			}
		}
	}
	return some
}

func (t *tracked) startupChunks() (chunks []uint32) {
	counts := map[uint32]int{}
	for _, report := range t.reports {
		for _, chunk := range report.Chunks {
			if counts[chunk]++; counts[chunk] == len(t.reports)/2+1 {
				chunks = append(chunks, chunk)
			}
		}
	}
	slices.Sort(chunks)
	return chunks
}

func (l *Library) recallStartup(key string) []*nodev1.StartupReads {
	found := make(chan []*nodev1.StartupReads, 1)
	go func() {
		record := &nodev1.StartupRecord{}
		data, _ := l.shelf.read(l.ctx, objectOf(key, startupPart), maxRecordBytes) // there may be none
		_ = record.UnmarshalVT(data)                                               // it had a checksum
		found <- record.Reports
	}()
	select {
	case reports := <-found:
		return reports
	case <-time.After(recallStartupWithin):
		return nil
	}
}

func (l *Library) saveStartup(key string, layer *tracked) {
	for {
		l.tracker.mu.Lock()
		data, _ := (&nodev1.StartupRecord{Reports: layer.reports}).MarshalVT() // it cannot fail
		unsaved := layer.unsaved
		layer.saving, layer.unsaved = unsaved, false
		l.tracker.mu.Unlock()
		if !unsaved {
			return
		}
		_ = l.shelf.write(l.ctx, objectOf(key, startupPart), data) // or else it is recorded again
		if !ctxtime.Sleep(l.ctx, saveStartupEvery) {
			return
		}
	}
}
