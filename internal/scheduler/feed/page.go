package feed

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// maxPoll bounds one long poll of a ledger, since until it ends a hung replica looks idle.
	maxPoll       = time.Second
	ledgerTimeout = 3 * time.Second
	retryAfter    = 200 * time.Millisecond
	maxFetches    = 16 // for one lane, at once
	// loadPatience is how long a lane that has its first entry goes on fetching the rest.
	loadPatience = time.Second
)

// A page is one call of Read. Each of its lanes is followed by a goroutine.
type page struct {
	reader     *Reader
	run        string
	until      time.Time // when to stop waiting for news
	shareBytes int       // what each lane asks for; it may get one entry that is larger
	room       *semaphore.Weighted
	favoured   int // this lane needs no room, so that the slowest cell cannot starve
	reports    chan report
}

// A report is a lane's final outcome, or its word that the page need not wait for that.
type report struct {
	lane     int
	final    bool
	found    *apiv1.ReadFeedResponse
	position uint64 // just past what was found
	err      error
}

// follow reads a lane until it has something or the wait is over. It sends two reports at most.
func (p *page) follow(ctx context.Context, index int, l lane) {
	standAside := sync.OnceFunc(func() { p.reports <- report{lane: index} })
	for wait := time.Duration(0); ; wait = min(max(time.Until(p.until), 0), maxPoll) {
		got := p.attempt(ctx, index, l, wait, standAside)
		l.position = got.position
		hopeless := ctx.Err() != nil || got.err != nil && !apiv1.ErrorOf(got.err).Retryable
		if hopeless || !isEmpty(got.found) || !time.Now().Before(p.until) {
			p.reports <- got
			return
		}
		standAside()
		if got.err != nil {
			time.Sleep(retryAfter)
		}
	}
}

// attempt reads a lane once, and notes whether its cell is well.
func (p *page) attempt(pageCtx context.Context, index int, l lane, wait time.Duration, standAside func()) report {
	ctx, h := pageCtx, &p.reader.health[l.cell]
	if h.suspect.Load() && h.probing.CompareAndSwap(false, true) {
		defer h.probing.Store(false)
		ctx = context.WithoutCancel(pageCtx)
	}
	got := report{lane: index, final: true, position: l.position}
	began := time.Now()
	listing, err := p.list(ctx, l, wait)
	listingTook := max(0, time.Since(began)-wait)
	if got.err = err; err == nil {
		bytes := min(sizeOf(listing), pageBytes)
		if index == p.favoured {
			bytes = 0
		}
		if bytes > 0 && !p.room.TryAcquire(bytes) {
			// Room comes back only if a lane that has it fails.
			h.suspect.Store(false)
			standAside()
			if err := p.room.Acquire(pageCtx, bytes); err != nil {
				got.err = sandbox.Unavailable("%v", err)
				return got
			}
		}
		loading := time.Now()
		if p.load(ctx, l.cell, listing, &got); isEmpty(got.found) {
			p.room.Release(bytes)
		} else {
			h.took.Store(int64(listingTook + time.Since(loading)))
		}
	}
	if ctx.Err() == nil {
		h.suspect.Store(got.err != nil && apiv1.ErrorOf(got.err).Retryable)
	}
	return got
}

func (p *page) list(ctx context.Context, l lane, wait time.Duration) (*nodev1.FeedResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, wait+ledgerTimeout)
	defer cancel()
	listing, err := ledgerclient.Hedge(ctx, p.reader.cells[l.cell], wait+ledgerclient.Patience, nodev1.LedgerClient.Feed,
		&nodev1.FeedRequest{
			Run: p.run, After: l.position, Part: l.part, Parts: l.parts,
			MaxBytes: uint32(p.shareBytes), WaitMs: uint32((wait + time.Millisecond - 1).Milliseconds()),
		})
	switch {
	case err != nil:
		return nil, apiv1.ErrorOf(err)
	case listing.Expired:
		return nil, sandbox.Expired("results after this cursor have passed their retention; read with no cursor for those that are kept")
	}
	return listing, nil
}

func sizeOf(listing *nodev1.FeedResponse) int64 {
	const idBytes = 32
	var bytes int64
	for _, entry := range listing.Entries {
		bytes += int64(entry.Results.GetLength()) + idBytes*int64(len(entry.Lost)+len(entry.ResultLost))
	}
	return bytes
}

// load fetches a listing's results. It reports the entries before the first that cannot be read, or
// is slow to come. It starts with one fetch and adds another for each that it has used, so a store
// that is overloaded still gets the first done, and is given few whose bytes would be thrown away.
func (p *page) load(ctx context.Context, cell uint32, listing *nodev1.FeedResponse, got *report) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	got.found = &apiv1.ReadFeedResponse{}
	var fetches []<-chan fetched
	var enough <-chan time.Time
	for i, entry := range listing.Entries {
		for len(fetches) < min(i+min(i+1, maxFetches), len(listing.Entries)) {
			fetches = append(fetches, p.reader.startFetch(ctx, cell, listing.Entries[len(fetches)].Results))
		}
		select {
		case f := <-fetches[i]:
			if got.err = f.err; f.err != nil {
				return
			}
			add(got.found, &apiv1.ReadFeedResponse{Results: f.results, Lost: names(entry.Lost), ResultLost: names(entry.ResultLost)})
			got.position = entry.Position
		case <-enough:
			return
		}
		if enough == nil && !isEmpty(got.found) {
			enough = time.After(loadPatience)
		}
	}
	got.position = max(got.position, listing.Position)
}

func names(ids []*nodev1.ID) []string {
	var names []string
	for _, id := range ids {
		names = append(names, sandbox.IDOf(id).String())
	}
	return names
}
