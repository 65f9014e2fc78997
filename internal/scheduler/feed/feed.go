// Package feed reads results for a scheduler: a run's feed from a cursor, or one result. Each
// cell's ledger says where they are, and its collectors supply the bytes.
//
// A page (page.go) has a shard in each of its cells (shard.go). A shard that is behind asks its ledger for
// entries, and one that keeps up gets them from a poll that all readers share (tail.go).
package feed

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	// pageBytes bounds a page, but for two entries, which are never split.
	pageBytes = 8 << 20
	maxWait   = time.Minute
)

// A Reader is safe for concurrent use.
type Reader struct {
	cells       atomic.Pointer[cellSet]
	firstCells  int
	peers       *rpc.Peers
	collectors  func(cell uint32) []string
	isAbsent    func(cell uint32) bool
	tails       tails
	couriers    couriers
	paces       paces
	smallPages  *rate.Limiter
	emptyPages  *rate.Limiter
	reads       atomic.Int32 // of shards, under way
	longStreams *semaphore.Weighted
	seldom      rate.Sometimes
}

// A cellSet is replaced when a cell is added.
type cellSet struct {
	ledgers  ledgerclient.Cells
	health   []*health
	replaced chan struct{}
}

// health keeps a cell that is down from slowing every page.
type health struct {
	suspect atomic.Bool                   // pages do not wait for it
	probe   atomic.Pointer[chan struct{}] // closed at the end of a read that is to outlive its page, to learn whether it is back
	took    atomic.Int64                  // how long the last read took that found something
	// cutBytes is by how much less than pageBytes it may load at once.
	cutBytes atomic.Int64
}

// New returns a Reader of the cells that the cluster was founded with. The functions give the addresses of a cell's live collectors, and whether its ledger is out of reach.
func New(cells ledgerclient.Cells, peers *rpc.Peers, collectors func(cell uint32) []string, isAbsent func(cell uint32) bool) *Reader {
	r := &Reader{
		firstCells: len(cells), peers: peers, collectors: collectors, isAbsent: isAbsent, seldom: rate.Sometimes{Interval: 10 * time.Second},
		tails:      tails{watches: map[string]*watch{}},
		smallPages: rate.NewLimiter(smallPagesPerS, smallPagesPerS/2), emptyPages: rate.NewLimiter(smallPagesPerS, smallPagesPerS/2),
		couriers:    couriers{waiting: map[rpc.Target][]*recallRequest{}},
		paces:       paces{of: map[rpc.Target]pace{}},
		longStreams: semaphore.NewWeighted(maxLongStreams),
	}
	r.cells.Store(&cellSet{replaced: make(chan struct{})})
	r.Grow(cells)
	return r
}

// Grow takes a longer list of cells, and ends the waits of pages that lack the new ones. It is called by one goroutine at a time.
func (r *Reader) Grow(cells ledgerclient.Cells) {
	next := &cellSet{cells, slices.Clone(r.cells.Load().health), make(chan struct{})}
	for len(next.health) < len(cells) {
		next.health = append(next.health, new(health))
	}
	r.tails.grow(cells)
	close(r.cells.Swap(next).replaced)
}

func (r *Reader) ledgers() ledgerclient.Cells { return r.cells.Load().ledgers }

// Read returns the next page of a feed. A page is empty only if every cell said it has no more, or is named as missing.
func (r *Reader) Read(ctx context.Context, req *apiv1.ReadFeedRequest) (*apiv1.ReadFeedResponse, error) {
	return r.read(ctx, req, new(loans)) // the end of the call repays them
}

func (r *Reader) read(ctx context.Context, req *apiv1.ReadFeedRequest, loans *loans) (*apiv1.ReadFeedResponse, error) {
	if err := sandbox.CheckRun(req.Run); err != nil {
		return nil, err
	}
	if !(req.WaitS >= 0 && req.WaitS <= maxWait.Seconds()) { // also true of NaN
		return nil, sandbox.BadRequest("wait_s must be between 0 and %.0f", maxWait.Seconds())
	}
	cells := r.cells.Load()
	at, err := parseCursor(req, r.firstCells, len(cells.ledgers)-r.firstCells)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	n, gaps := len(at.shards), at.gaps()
	rand.Shuffle(gaps, func(i, j int) { at.shards[n-1-i], at.shards[n-1-j] = at.shards[n-1-j], at.shards[n-1-i] })
	p := &page{
		reader: r, run: req.Run, catchUp: req.CatchUp, withUnreadable: req.WithUnreadable, partial: req.Partial && n-gaps > 1,
		shareBytes: pageBytes / (n - gaps), room: semaphore.NewWeighted(pageBytes), favoured: rand.N(n),
		reports: make(chan report, 2*n), loans: loans, at: at, began: time.Now(), sights: make([]sight, n), shards: make([]shardState, n),
	}
	p.from = at.with(slices.Clone(at.shards))
	p.cellAdded = cells.replaced
	p.roomForGaps.Store(int32(maxGaps - gaps))
	wait := sandbox.Seconds(req.WaitS)
	if req.CatchUp {
		wait = 0
	}
	if wait > 0 {
		var leave func()
		p.watch, leave = r.tails.watch(req.Run, at.shards)
		defer leave()
	}
	return p.gather(ctx, wait)
}
