package feed

import (
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/rpc"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A read that is sent again elsewhere costs its bytes twice, often on the same busy link. So a collector that is slow gets as
// long as it has lately needed, and only one that has fallen silent is passed over. See journal/slow-collectors.md.
const (
	// A read waits for paceFactor times its collector's recent answers, within these bounds.
	collectorPatience, maxCollectorPatience = time.Second, 3 * fetchTimeout / 4
	paceFactor                              = 3
	// paceLasts is how long a slow answer counts for.
	paceLasts = 10 * time.Second
)

// A reader gives up on a page after about 10 s, and its bytes are then wasted. So a cell's part of a page is cut to what it can load in
// loadTarget, but no further than leastLoadBytes.
const loadTarget, leastLoadBytes = 3 * time.Second, 128 << 10

// trim returns the first part of a listing, if the cell would be slow to load it all.
func (h *health) trim(listing *nodev1.FeedResponse) *nodev1.FeedResponse {
	left := pageBytes - h.cutBytes.Load()
	for i, entry := range listing.Entries {
		if left -= entry.Bytes(); left < 0 && i > 0 {
			return &nodev1.FeedResponse{Origin: listing.Origin, Damaged: listing.Damaged, Entries: listing.Entries[:i], Position: listing.Entries[i-1].Position, More: true}
		}
	}
	return listing
}

// noteLoad takes the time for which a load ran, whether or not it was given up.
func (h *health) noteLoad(bytes int64, took time.Duration) {
	limit, fits := pageBytes-h.cutBytes.Load(), int64(float64(bytes)*loadTarget.Seconds()/max(took.Seconds(), 1e-3))
	if took > loadTarget {
		limit = min(limit, max(fits, leastLoadBytes))
	} else {
		limit = min(max(limit, fits/2), 2*limit, pageBytes)
	}
	h.cutBytes.Store(pageBytes - limit)
}

// paces has the collectors that are slow or silent, which most never are.
type paces struct {
	mu sync.Mutex
	of map[rpc.Target]pace
}

type pace struct {
	patience time.Duration // zero for the usual
	silent   bool
	until    time.Time
}

func (p *paces) get(collector rpc.Target) (patience time.Duration, silent bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	found := p.of[collector]
	if time.Now().After(found.until) {
		delete(p.of, collector)
		return collectorPatience, false
	}
	return max(found.patience, collectorPatience), found.silent
}

// answered takes the time that a call took. After a silence that is no measure of its pace unless the next is slow too, so a
// quick answer halves the patience.
func (p *paces) answered(collector rpc.Target, took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if patience := min(max(paceFactor*took, p.of[collector].patience/2), maxCollectorPatience); patience > collectorPatience {
		p.of[collector] = pace{patience: patience, until: time.Now().Add(paceLasts)}
	} else {
		delete(p.of, collector)
	}
}

func (p *paces) fellSilent(collector rpc.Target) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.of[collector] = pace{p.of[collector].patience, true, time.Now().Add(paceLasts)}
}
