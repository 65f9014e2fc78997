package feed

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// cellPatience is how long a page that already has results waits for the other cells. A cell that is known to be slow
	// gets longer.
	cellPatience = 2 * time.Second
	retryAfter   = 200 * time.Millisecond
	// With over so many reads of shards under way, a page waits up to pollPatience for a poll that could spare it one.
	crowdedReads, pollPatience = 512, 3 * time.Second
	// retryGapAfter is longer, since a cursor can have many gaps, and the store is ailing.
	retryGapAfter = 2 * time.Second
	// A page costs far more than a small result. So once a scheduler is returning over smallPagesPerS small pages, it
	// delays each until its run's next beat, a fixed time that recurs every beatEvery. Empty pages are treated the same
	// way. Runs with the same beat share their calls to collectors. There are several beats, so that the readers do not
	// all wake at once and delay creates.
	smallPagesPerS, smallPageBytes = 100, 256 << 10
	beatEvery, beats               = 750 * time.Millisecond, 16
)

var errAbsent error = sandbox.Unavailable("this scheduler hears from the ledger of none of the feed's cells")

var errGapsUntried error = sandbox.Unavailable("the cursor owes more unreadable results than one page can try, and a cell has failed to answer for the first of them")

// A page is the state of one call of Read. Each shard that may have entries is read by its own goroutine.
type page struct {
	reader  *Reader
	run     string
	catchUp bool
	// withUnreadable says that the reader looks at a page's unreadable results, so they need not fail it.
	withUnreadable bool
	partial        bool // likewise, for its missing cells
	shareBytes     int  // what each shard asks for; it may get one entry that is larger
	room           *semaphore.Weighted
	favoured       int // this shard is exempt from room, so that the slowest cell cannot starve
	reports        chan report
	loans          *loans
	roomForGaps    atomic.Int32

	// Only gather's goroutine uses these.
	from, at  cursor // as it was given, and as far as the page has got
	began     time.Time
	cellAdded <-chan struct{}
	watch     *watch // nil for a page that does not wait
	sights    []sight
	shards    []shardState
	// deferring says that some shard is waiting for a poll, and deferredAt when that began.
	deferring  bool
	deferredAt time.Time
	// newGaps are for the next page to read, and gapErr says why there is one.
	newGaps []shard
	gapErr  error
	// unnamed says that the page cannot list the results of one of those.
	unnamed bool
}

// shardState is how far a page has got with one shard.
type shardState struct {
	tried, reading bool
	passedOver     bool      // it has made a new gap
	awaited        bool      // the page waits for this shard even if others have given results
	dry            bool      // its ledger has said, since the page began, that it has no more
	missing        bool      // its ledger is absent, or failed the last read
	sawHead        uint64    // the tail's head when it was last read
	err            error     // of the last read
	retryAt        time.Time // when to read again, if the last read failed
}

// gather builds the page. It ends once there is something to return and every awaited shard has reported, or once the wait
// is over and every shard has reported.
func (p *page) gather(ctx context.Context, wait time.Duration) (*apiv1.ReadFeedResponse, error) {
	resp, over := &apiv1.ReadFeedResponse{}, wait == 0
	if p.watch != nil && p.reader.emptyPages.Tokens() < 1 {
		wait = p.untilBeat(wait)
	}
	timeUp := time.After(wait)
	if p.shouldLinger() {
		ctxtime.Sleep(ctx, p.untilBeat(0))
	}
	var retry, retryGaps, impatient <-chan time.Time
	for {
		var news <-chan struct{}
		if isEmpty(resp) {
			news = p.startReads(ctx, over)
			if p.deferring {
				retry = time.After(retryAfter)
			}
		}
		if len(p.reports) == 0 && !slices.ContainsFunc(p.shards, func(l shardState) bool { return l.awaited || isEmpty(resp) && (l.reading || !over || p.deferring) }) {
			return p.finish(resp)
		}
		select {
		case got := <-p.reports:
			l := &p.shards[got.index]
			l.awaited = false
			if !got.final {
				continue
			}
			if len(resp.Unreadable) > maxUnreadable {
				got.err = cmp.Or(got.err, got.gapErr)
			}
			l.reading, l.dry, l.err, p.at.shards[got.index] = false, got.dry, got.err, got.shard
			l.missing = p.partial && got.ledgerFailed
			p.newGaps = slices.Concat(p.newGaps, got.gaps, got.indexGaps)
			l.passedOver, p.unnamed = got.gapErr != nil, p.unnamed || len(got.indexGaps) > 0
			if p.gapErr == nil && got.gapErr != nil { // only the next page tries that entry again, so this one ends soon
				p.gapErr, timeUp = got.gapErr, time.After(min(cellPatience, wait-time.Since(p.began)))
			}
			if e := apiv1.ErrorOf(got.err); e != nil {
				if !e.Retryable && (isEmpty(resp) || !isOfAPart(e, got.shard)) {
					return nil, p.explain(e, got)
				}
				if got.shard.isGap() {
					l.retryAt, retryGaps = time.Now().Add(retryGapAfter), time.After(retryGapAfter)
				} else {
					l.retryAt, retry = time.Now().Add(retryAfter), time.After(retryAfter)
				}
			}
			add(resp, got.found)
			if impatient == nil && !isEmpty(resp) {
				impatient = time.After(p.patience())
			}
		case <-impatient:
			for i := range p.shards {
				if l := &p.shards[i]; l.awaited {
					l.awaited = false
					p.healthOf(p.at.shards[i]).suspect.Store(true)
				}
			}
		case <-timeUp:
			over = true
		case <-p.cellAdded:
			over, p.cellAdded = true, nil
		case <-news:
		case <-retry:
		case <-retryGaps:
		case <-ctx.Done():
			return nil, apiv1.ErrorOf(ctx.Err())
		}
	}
}

// untilBeat returns the time from the page's start to its run's first beat that is at least after away.
func (p *page) untilBeat(after time.Duration) time.Duration {
	phase := time.Duration(p.watch.fingerprint%beats) * beatEvery / beats
	return p.began.Add(after - phase).Truncate(beatEvery).Add(beatEvery + phase).Sub(p.began)
}

// shouldLinger reports whether the reader keeps up, and the scheduler is busy with small pages.
func (p *page) shouldLinger() bool {
	if p.watch == nil || p.reader.smallPages.Tokens() >= 1 {
		return false
	}
	p.reader.tails.look(p.watch, p.at.shards, p.sights)
	var bytes int64
	for _, seen := range p.sights {
		bytes += sizeOf(seen.entries)
		if seen.behind || bytes >= smallPageBytes {
			return false
		}
	}
	return true
}

// startReads starts a read of each shard that may have entries, and advances the others to their tail's head. Once the
// wait is over, it also reads any shard whose tail was last polled before the page began.
func (p *page) startReads(ctx context.Context, over bool) (news <-chan struct{}) {
	if p.watch != nil {
		news = p.reader.tails.look(p.watch, p.at.shards, p.sights)
	}
	if !p.deferring {
		p.deferredAt = time.Now()
	}
	p.deferring = false
	patient := p.watch != nil && time.Since(p.deferredAt) < pollPatience
	for i, seen := range p.sights {
		l, at := &p.shards[i], &p.at.shards[i]
		if l.reading || at.isFilled() || l.err != nil && (over || time.Now().Before(l.retryAt)) {
			continue
		}
		if p.partial && p.reader.isAbsent(at.cell) {
			l.missing, l.dry, l.err = true, false, errAbsent
			continue
		}
		if at.isGap() && !l.tried && !p.mayTryGap() {
			continue
		}
		var listing *nodev1.FeedResponse
		// A position beyond the tail is usually just newer. But it may be from another cluster, and only the ledger can
		// tell.
		if p.watch == nil || at.isGap() || seen.behind || at.position > seen.reached && !l.dry {
			if l.dry && (over || l.sawHead == seen.head) {
				continue
			}
		} else {
			listing = p.listRecent(*at, seen)
			if listing == nil {
				l.dry = l.dry || seen.asOf.After(p.began)
				at.position = max(at.position, seen.head)
				if l.err == nil && (l.dry || !over) {
					continue
				}
			}
		}
		if patient && listing == nil && l.err == nil && !at.isGap() && (seen.pending || !seen.behind) && p.reader.reads.Load() > crowdedReads {
			p.deferring = true
			continue
		}
		p.reader.reads.Add(1)
		*l = shardState{tried: true, reading: true, awaited: !p.healthOf(*at).suspect.Load(), sawHead: seen.head}
		go p.read(ctx, i, *at, listing)
	}
	return news
}

// healthOf gives a gap a health of its own, since its failures say nothing of its cell.
func (p *page) healthOf(l shard) *health {
	if l.isGap() {
		return new(health)
	}
	return p.reader.cells.Load().health[l.cell]
}

// listRecent returns a shard's entries among those that its tail has, or nil if it has none.
func (p *page) listRecent(l shard, seen sight) *nodev1.FeedResponse {
	if len(seen.entries) == 0 {
		return nil
	}
	listing := &nodev1.FeedResponse{Origin: seen.origin, Position: seen.head}
	listing.Fill(p.request(l), slices.Values(seen.entries))
	if len(listing.Entries) == 0 && !listing.More {
		return nil
	}
	return listing
}

// isOfAPart reports whether a permanent error concerns only a part of the feed, which a reader can go on without.
func isOfAPart(e *apiv1.Error, l shard) bool {
	return e.Code == apiv1.Error_result_lost || e.Code == apiv1.Error_expired && l.isGap()
}

// explain returns a permanent error. If it is of a part of the feed, it adds a cursor that skips that part.
func (p *page) explain(e *apiv1.Error, got report) error {
	if got.foreign {
		e.Cursor = new(p.from.restarted(got.shard.cell).String())
		e.Message += ", or to read only that cell again, from the cursor " + *e.Cursor
		return e
	}
	if !isOfAPart(e, got.shard) {
		return e
	}
	if e.Code == apiv1.Error_expired {
		e.Message = "results that the store was failing to give have passed their retention"
	}
	p.at.shards[got.index].position = got.unreadableThrough
	e.Cursor = new(p.cursor())
	e.Message += "; to go on without them, read from the cursor " + *e.Cursor
	return e
}

func (p *page) finish(resp *apiv1.ReadFeedResponse) (*apiv1.ReadFeedResponse, error) {
	// owing says that the cursor owes results that the reader would not know of.
	owing := p.unnamed || len(p.newGaps) > 0 && !p.withUnreadable ||
		slices.ContainsFunc(p.shards[len(p.shards)-p.at.gaps():], func(l shardState) bool { return !l.tried && !l.missing })
	var failure error
	if owing {
		failure = cmp.Or(p.gapErr, errGapsUntried)
	}
	for i, l := range p.shards {
		if at := p.at.shards[i]; l.missing && !at.isGap() {
			resp.Missing = resp.Missing.With(at.cell, len(p.reader.ledgers()))
		}
	}
	someAnswered := len(resp.Missing.GetCells()) < len(p.shards)-p.at.gaps()
	behind := false
	for i, l := range p.shards {
		if !someAnswered || !slices.Contains(resp.Missing.GetCells(), p.at.shards[i].cell) {
			failure, behind = cmp.Or(failure, l.err), behind || !l.dry
		}
	}
	if failure != nil && isEmpty(resp) {
		return nil, failure
	}
	if isEmpty(resp) {
		p.reader.emptyPages.Allow()
	} else if resp.SizeVT() < smallPageBytes {
		p.reader.smallPages.Allow()
	}
	resp.Cursor = p.cursor()
	resp.CaughtUp = isEmpty(resp) || !owing && !behind
	return resp, nil
}

// cursor dates the shards that no page has read yet, so that their cells can say if they have expired entries since.
func (p *page) cursor() string {
	for i := range p.at.shards {
		if l := &p.at.shards[i]; l.origin == 0 && l.unreadSinceMs == 0 {
			l.unreadSinceMs = p.began.UnixMilli()
		}
	}
	return p.at.with(slices.Concat(p.at.shards, p.newGaps)).String()
}

// patience is how long to wait for the slowest awaited cell. With a fixed limit, a cell that always took longer would be
// left out of every page for as long as another cell had results.
func (p *page) patience() time.Duration {
	patience := cellPatience
	for i, l := range p.shards {
		if l.awaited {
			patience = max(patience, 2*time.Duration(p.reader.cells.Load().health[p.at.shards[i].cell].took.Load()))
		}
	}
	return patience // a read that stands still ends by itself
}

func add(to, from *apiv1.ReadFeedResponse) {
	to.Results = append(to.Results, from.GetResults()...)
	to.Lost = append(to.Lost, from.GetLost()...)
	to.ResultLost = append(to.ResultLost, from.GetResultLost()...)
	to.Unreadable = append(to.Unreadable, from.GetUnreadable()...)
}

func isEmpty(resp *apiv1.ReadFeedResponse) bool {
	return len(resp.GetResults())+len(resp.GetLost())+len(resp.GetResultLost()) == 0
}
