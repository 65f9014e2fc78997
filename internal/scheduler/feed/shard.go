package feed

import (
	"context"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/async/progress"
	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/memory/budget"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	ledgerTimeout = 3 * time.Second
	maxFetches    = 16 // for one shard, at once
	// loadPatience is how long a shard that has its first entry goes on fetching the rest.
	loadPatience = time.Second
	// copiesHeld is how many times its size a page may take: as it arrives, once decoded, and as it is sent.
	copiesHeld = 3
	// clockSkew is allowed between the wall clocks of the scheduler that gave out a cursor and the one that takes it.
	clockSkew = time.Second
)

// A report is the outcome of reading a shard. One that is not final tells the page not to wait for that outcome.
type report struct {
	index int
	final bool
	found *apiv1.ReadFeedResponse
	shard shard // just past what was found
	dry   bool  // its ledger has no more
	err   error
	// These say that err is of a ledger that did not answer, or that never gave out the shard's position.
	ledgerFailed, foreign bool
	// unreadableThrough is the end of a stretch of the feed that has expired, or whose index the store has lost.
	unreadableThrough uint64
	// gaps are the results that it passed over, and indexGaps the stretches of which it cannot even name those.
	gaps, indexGaps []shard
	gapErr          error // what the store said of one
}

// read reads a shard once, and records its cell's health. If listing is nil, it gets one from the ledger. It sends at most
// two reports.
func (p *page) read(pageCtx context.Context, index int, l shard, listing *nodev1.FeedResponse) {
	defer p.reader.reads.Add(-1)
	ctx, h := pageCtx, p.healthOf(l)
	var othersProbe *chan struct{}
	if h.suspect.Load() {
		if probe := make(chan struct{}); h.probe.CompareAndSwap(nil, &probe) {
			defer close(probe)
			defer h.probe.Store(nil)
			ctx = context.WithoutCancel(pageCtx)
		} else {
			othersProbe = h.probe.Load()
		}
	}
	got := report{index: index, final: true, shard: l}
	defer func() { p.reports <- got }()
	began := time.Now()
	listing, got.err = p.list(ctx, listing, &got)
	if got.err == nil && len(listing.Entries) > 0 {
		if othersProbe != nil { // its page does not wait for it, so it would probably load these only to drop them
			select {
			case <-*othersProbe:
			case <-time.After(cellPatience):
			case <-ctx.Done():
			}
		}
		listing = h.trim(listing)
		bytes := min(sizeOf(listing.Entries), pageBytes)
		if index == p.favoured {
			bytes = 0
		}
		if bytes > 0 && !p.room.TryAcquire(bytes) {
			// The page is full, unless another shard fails and releases its room. So the page need not wait for this one.
			h.suspect.Store(false)
			p.reports <- report{index: index}
			if err := p.room.Acquire(pageCtx, bytes); err != nil {
				got.err = sandbox.Unavailable("%v", err)
				return
			}
			began = time.Now()
		}
		p.load(ctx, listing, &got)
		if took := time.Since(began); got.err == nil && ctx.Err() == nil || took > loadTarget {
			h.noteLoad(sizeOf(listing.Entries), took)
		}
		if isEmpty(got.found) {
			p.room.Release(bytes)
		} else {
			h.took.Store(int64(time.Since(began)))
		}
		if results := got.found.GetResults(); listing.Damaged && len(results) > 0 {
			p.reader.NoteSound(ctx, l.cell, results...)
		}
	}
	if ctx.Err() == nil {
		h.suspect.Store(got.err != nil && apiv1.ErrorOf(got.err).Retryable)
	}
}

func (p *page) request(l shard) *nodev1.FeedRequest {
	req := &nodev1.FeedRequest{Run: p.run, After: l.position, Origin: l.origin, Part: l.part, Parts: l.parts, MaxBytes: uint32(p.shareBytes), Linearizable: p.catchUp || l.isGap()}
	if l.origin == 0 && l.unreadSinceMs != 0 {
		req.UnreadMs = (time.Since(time.UnixMilli(l.unreadSinceMs)).Abs() + clockSkew).Milliseconds()
	}
	return req
}

// list advances a shard to just before its next entries, and returns them. If there are none, it sets got.dry.
func (p *page) list(ctx context.Context, listing *nodev1.FeedResponse, got *report) (_ *nodev1.FeedResponse, err error) {
	for l := &got.shard; ; listing = nil {
		if listing == nil {
			listing, err = p.ask(ctx, got)
			if err != nil {
				return nil, err
			}
		}
		l.origin = listing.Origin
		if listing.Filed != nil {
			l.position = listing.Position
			entries, err := p.reader.filed(ctx, l.cell, listing.Filed, p.run)
			if isFailing(err) && p.passOverIndex(got, listing.Filed.Through, err) {
				continue
			}
			if err != nil {
				got.unreadableThrough = listing.Filed.Through
				return nil, err
			}
			listing = &nodev1.FeedResponse{Position: listing.Filed.Through, More: true, Damaged: listing.Damaged}
			listing.Fill(p.request(*l), slices.Values(entries))
		}
		if len(listing.Entries) > 0 {
			// Skip the positions before the first entry. They are other runs', and their expiry must not expire this
			// cursor.
			l.position = max(l.position, positionBefore(listing.Entries[0]))
		}
		if l.isGap() {
			listing = l.owed(listing)
		}
		if len(listing.Entries) > 0 {
			return listing, nil
		}
		l.position, got.dry = listing.Position, !listing.More
		if got.dry {
			return listing, nil
		}
	}
}

func positionBefore(entry *nodev1.FeedEntry) uint64 {
	return entry.Position - uint64(max(1, len(entry.Results.GetSeqs())))
}

func (p *page) ask(ctx context.Context, got *report) (*nodev1.FeedResponse, error) {
	l := got.shard
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	listing, err := ledgerclient.Call(ctx, p.reader.ledgers()[l.cell], nodev1.LedgerClient.Feed, p.request(l))
	got.ledgerFailed, got.foreign = apiv1.ErrorOf(err).GetRetryable(), listing.GetForeign()
	switch {
	case err != nil:
		return nil, apiv1.ErrorOf(err)
	case listing.Foreign:
		return nil, sandbox.BadRequest("cell %d never gave out this cursor: it is from another cluster, or from before the cell was "+
			"rebuilt, was restored from a backup or lost data; read with no cursor for the results that this cluster has", l.cell)
	case listing.Expired:
		got.unreadableThrough = listing.Start
		return nil, sandbox.Expired("results after this cursor have passed their retention; read with no cursor for those that are kept")
	}
	p.reader.tails.gaveOut(l.cell, listing.Position)
	return listing, nil
}

func sizeOf(entries []*nodev1.FeedEntry) (bytes int64) {
	for _, entry := range entries {
		bytes += entry.Bytes()
	}
	return bytes
}

// load fetches a listing's results in order, and stops at the first that is slow, or fails and cannot be passed over. It starts with one fetch at a
// time, and allows one more for each that succeeds. So an overloaded store still finishes the first, and does little work
// that would be thrown away.
func (p *page) load(ctx context.Context, listing *nodev1.FeedResponse, got *report) {
	give, err := budget.Take(ctx, copiesHeld*int(sizeOf(listing.Entries)))
	got.err = err
	if err != nil {
		return
	}
	defer func() {
		if isEmpty(got.found) {
			give()
		} else {
			p.loans.add(give)
		}
	}()
	ctx, cancel := progress.Watch(ctx, env.Env{}, fetchTimeout)
	defer cancel()
	got.found = &apiv1.ReadFeedResponse{}
	recalled := p.reader.recall(ctx, got.shard.cell, listing.Entries)
	var fetches []<-chan fetched
	var enough <-chan time.Time
	for i, entry := range listing.Entries {
		for len(fetches) < min(i+min(i+1, maxFetches), len(listing.Entries)) {
			next := len(fetches)
			fetches = append(fetches, p.reader.startFetch(ctx, got.shard.cell, listing.Entries[next].Results, recalled[next]))
		}
		select {
		case f := <-fetches[i]:
			if isFailing(f.err) || f.err == nil && len(f.unreadable) > 0 {
				listFrom := got.shard.position // a gap's first entry may have been cut
				if i > 0 {
					listFrom = positionBefore(entry)
				}
				f = p.passOverFailing(got, entry, listFrom, f)
			}
			got.err = f.err
			if f.err != nil {
				return
			}
			add(got.found, &apiv1.ReadFeedResponse{Results: f.results, Lost: names(entry.Lost), ResultLost: names(slices.Concat(entry.ResultLost, f.damaged))})
			got.shard.position = entry.Position
		case <-enough:
			return
		}
		if enough == nil && !isEmpty(got.found) {
			enough = time.After(loadPatience)
		}
	}
	got.shard.position = max(got.shard.position, listing.Position)
	got.dry = (p.catchUp || got.shard.isGap()) && !listing.More
}

func names(ids []*nodev1.ID) []string {
	var names []string
	for _, id := range ids {
		names = append(names, sandbox.IDOf(id).String())
	}
	return names
}
