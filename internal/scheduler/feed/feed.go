// Package feed reads results for a scheduler: a run's feed from a cursor, or one result. Each
// cell's ledger says where they are, and its collectors supply the bytes.
package feed

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/platform/rpc"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	// pageBytes bounds a page, but for two entries, which are never split.
	pageBytes = 8 << 20
	maxWait   = time.Minute
	// cellPatience is how long a page that has something waits for the other cells, or longer
	// for one that is known to be slow.
	cellPatience = 2 * time.Second
)

// A Reader is safe for concurrent use.
type Reader struct {
	cells       ledgerclient.Cells
	peers       *rpc.Peers
	collectors  func(cell uint32) []string
	health      []health
	longStreams *semaphore.Weighted
}

// health keeps a cell that is down from slowing every page.
type health struct {
	suspect atomic.Bool  // pages do not wait for it
	probing atomic.Bool  // a read of it is to outlive its page, to learn whether it is back
	took    atomic.Int64 // how long the last read took that found something
}

// New returns a Reader. The function gives the addresses of a cell's live collectors.
func New(cells ledgerclient.Cells, peers *rpc.Peers, collectors func(cell uint32) []string) *Reader {
	return &Reader{
		cells: cells, peers: peers, collectors: collectors,
		health: make([]health, len(cells)), longStreams: semaphore.NewWeighted(maxLongStreams),
	}
}

// Read returns the next page of a feed. A page is empty only if every cell said it has no more.
func (r *Reader) Read(ctx context.Context, req *apiv1.ReadFeedRequest) (*apiv1.ReadFeedResponse, error) {
	if err := sandbox.CheckRun(req.Run); err != nil {
		return nil, err
	}
	if !(req.WaitS >= 0 && req.WaitS <= maxWait.Seconds()) { // also true of NaN
		return nil, sandbox.BadRequest("wait_s must be between 0 and %.0f", maxWait.Seconds())
	}
	at, err := parseCursor(req, len(r.cells))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	n := len(at.lanes)
	p := &page{
		reader: r, run: req.Run, until: time.Now().Add(sandbox.Seconds(req.WaitS)),
		shareBytes: pageBytes / n, room: semaphore.NewWeighted(pageBytes), favoured: rand.N(n),
		reports: make(chan report, 2*n),
	}
	awaited := map[int]bool{}
	for i, l := range at.lanes {
		if !r.health[l.cell].suspect.Load() {
			awaited[i] = true
		}
		go p.follow(ctx, i, l)
	}
	return p.gather(at, awaited)
}

// gather builds the page from its lanes' reports. It ends once every lane has, or once there is
// something to return and every awaited lane has had its say.
func (p *page) gather(at cursor, awaited map[int]bool) (*apiv1.ReadFeedResponse, error) {
	resp := &apiv1.ReadFeedResponse{}
	var failure error
	var impatient <-chan time.Time
	for running := len(at.lanes); running > 0 && (isEmpty(resp) || len(awaited) > 0 || len(p.reports) > 0); {
		select {
		case got := <-p.reports:
			delete(awaited, got.lane)
			if !got.final {
				continue
			}
			if got.err != nil && !apiv1.ErrorOf(got.err).Retryable {
				return nil, got.err
			}
			running, failure = running-1, cmp.Or(failure, got.err)
			at.lanes[got.lane].position = got.position
			if add(resp, got.found); impatient == nil && !isEmpty(resp) {
				impatient = time.After(p.reader.patience(at, awaited))
			}
		case <-impatient:
			for i := range awaited {
				p.reader.health[at.lanes[i].cell].suspect.Store(true)
			}
			clear(awaited)
		}
	}
	if failure != nil && isEmpty(resp) {
		return nil, failure
	}
	resp.Cursor = at.String()
	return resp, nil
}

// patience allows for the slowest of the awaited cells. One that always needed longer than it was
// given would be left out of every page, for as long as another had news.
func (r *Reader) patience(at cursor, awaited map[int]bool) time.Duration {
	patience := cellPatience
	for i := range awaited {
		patience = max(patience, 2*time.Duration(r.health[at.lanes[i].cell].took.Load()))
	}
	return min(patience, fetchTimeout)
}

func add(to, from *apiv1.ReadFeedResponse) {
	to.Results = append(to.Results, from.GetResults()...)
	to.Lost = append(to.Lost, from.GetLost()...)
	to.ResultLost = append(to.ResultLost, from.GetResultLost()...)
}

func isEmpty(resp *apiv1.ReadFeedResponse) bool {
	return len(resp.GetResults())+len(resp.GetLost())+len(resp.GetResultLost()) == 0
}
