package feed

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/backoff"
	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/results/feedindex"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// tailWait bounds one poll. A page may say that a cell has no entries only on the word of a poll that began after the
	// page did. Without one, it must ask the ledger itself.
	tailWait = 200 * time.Millisecond
	// A poll names every watched run. So it waits longer, up to maxTailWait, to keep a scheduler within polledRunsPerS.
	polledRunsPerS, maxTailWait = 500_000, time.Second
	// maxEnds is how many new runs' ends one poll asks for.
	maxEnds = 2048
	// After a poll that returns busyItems or more, the next one waits. The pause grows with the number of cells, to keep a
	// scheduler within busyPollsPerS.
	busyItems, busyPollsPerS   = 4, 60
	minBusyPause, maxBusyPause = 100 * time.Millisecond, 400 * time.Millisecond
	// keepFor is how long entries are kept for a reader between pages, and a run after its last reader.
	keepFor = 3 * time.Second
)

// tails polls the end of each cell's feed, once for all the runs that have readers on this scheduler. So a reader that
// keeps up adds no calls to the ledgers. Nor does a new one in the cells where its run has no entries, since a poll also asks
// where each new run ends.
type tails struct {
	mu      sync.Mutex
	ledgers ledgerclient.Cells
	cells   []tail
	watches map[string]*watch
}

type tail struct {
	polling bool
	origin  uint64 // zero until a poll has been answered
	head    uint64
	asOf    time.Time // head is at least what the cell had then
	reached uint64    // the furthest position that the cell has returned, to a poll or to a page
}

// A watch is a run that has readers.
type watch struct {
	fingerprint uint32
	readers     int
	leftAt      time.Time
	news        chan struct{} // closed and replaced when there are new entries
	cells       []recent
}

// recent is all of a run's entries in one cell, after one position and through the tail's head.
type recent struct {
	wanted   bool
	polled   bool // the poll that is under way asks for this run
	endKnown bool // a poll has moved after as far back as it can go
	whole    bool // the run has no entries but these
	after    uint64
	entries  []*nodev1.FeedEntry
	heardAt  []time.Time
}

func (t *tails) grow(ledgers ledgerclient.Cells) {
	t.mu.Lock()
	defer t.mu.Unlock()
	added := len(ledgers) - len(t.cells)
	t.ledgers, t.cells = ledgers, append(t.cells, make([]tail, added)...)
	for _, w := range t.watches {
		w.cells = append(w.cells, make([]recent, added)...)
	}
}

// watch starts to follow a run in the cells of some shards, until the function is called.
func (t *tails) watch(run string, shards []shard) (*watch, func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	w := t.watches[run]
	if w == nil {
		w = &watch{fingerprint: feedindex.Fingerprint(run), news: make(chan struct{}), cells: make([]recent, len(t.cells))}
		t.watches[run] = w
	}
	w.readers++
	for _, l := range shards {
		if r, cell := &w.cells[l.cell], &t.cells[l.cell]; !r.wanted {
			r.wanted, r.after = true, cell.head
			if !cell.polling {
				cell.polling = true
				go t.follow(t.ledgers, l.cell)
			}
		}
	}
	return w, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		w.readers, w.leftAt = w.readers-1, time.Now()
	}
}

// A sight is what the polls have found for one shard.
type sight struct {
	behind  bool // the polls do not cover the shard's position or origin, so its ledger must be asked
	pending bool // the next polls may cover it
	entries []*nodev1.FeedEntry
	tail
}

// look fills in a sight for each shard, and returns a channel that is closed when one has changed. It gives a shard that
// has no place yet its first, if the polls have all of its entries.
func (t *tails) look(w *watch, shards []shard, sights []sight) <-chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := range shards {
		l := &shards[i]
		r, cell := &w.cells[l.cell], t.cells[l.cell]
		if r.whole && l.origin == 0 && l.position == 0 && l.unreadSinceMs == 0 && !l.isGap() {
			l.origin, l.position = cell.origin, cell.head
			if len(r.entries) > 0 {
				l.position = positionBefore(r.entries[0])
			}
		}
		from := len(r.entries)
		for from > 0 && r.entries[from-1].Position > l.position {
			from--
		}
		sights[i] = sight{cell.origin == 0 || l.origin != cell.origin || l.position < r.after, !r.endKnown, r.entries[from:], cell}
	}
	return w.news
}

// gaveOut notes a position that a shard has had straight from its ledger.
func (t *tails) gaveOut(cell uint32, position uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.cells[cell].reached = max(t.cells[cell].reached, position)
}

// follow polls a cell for as long as any run is watched there.
func (t *tails) follow(ledgers ledgerclient.Cells, cell uint32) {
	pause := min(max(time.Duration(len(ledgers))*time.Second/busyPollsPerS, minBusyPause), maxBusyPause)
	afterFailure := backoff.Backoff{First: retryAfter, Longest: time.Second}
	for req := t.request(cell); req != nil; req = t.request(cell) {
		slices.Sort(req.Runs)
		began, wait := time.Now(), time.Duration(req.WaitMs)*time.Millisecond
		ctx, cancel := context.WithTimeout(context.Background(), wait+ledgerTimeout)
		resp, err := ledgerclient.Hedge(ctx, ledgers[cell], wait+ledgerclient.Patience, nodev1.LedgerClient.Tail, req)
		cancel()
		if err != nil {
			time.Sleep(afterFailure.Next())
			continue
		}
		afterFailure.Reset()
		t.hear(cell, req, resp, began)
		if !resp.More && !resp.Foreign && resp.Position >= req.After+busyItems {
			time.Sleep(pause - time.Since(began))
		}
	}
}

// request returns a cell's next poll, or nil if no run is watched there. It also drops old entries and idle watches.
func (t *tails) request(cell uint32) *nodev1.TailRequest {
	t.mu.Lock()
	defer t.mu.Unlock()
	req := &nodev1.TailRequest{Origin: t.cells[cell].origin, After: t.cells[cell].head, WaitMs: uint32(tailWait.Milliseconds())}
	old := time.Now().Add(-keepFor)
	for run, w := range t.watches {
		switch r := &w.cells[cell]; {
		case w.readers == 0 && w.leftAt.Before(old):
			delete(t.watches, run)
		case r.wanted:
			for len(r.entries) > 0 && r.heardAt[0].Before(old) {
				r.after, r.entries, r.heardAt = r.entries[0].Position, r.entries[1:], r.heardAt[1:]
				r.whole = false
			}
			if !r.endKnown && len(req.EndsOf) < maxEnds {
				req.EndsOf = append(req.EndsOf, run)
			}
			r.polled, req.Runs = true, append(req.Runs, w.fingerprint)
		}
	}
	if len(req.Runs) == 0 {
		t.cells[cell] = tail{}
		return nil
	}
	if len(req.EndsOf) == 0 {
		wait := time.Duration(len(req.Runs)*len(t.cells)) * time.Second / polledRunsPerS
		req.WaitMs = uint32(min(max(wait, tailWait), maxTailWait).Milliseconds())
	}
	return req
}

func (t *tails) hear(cell uint32, req *nodev1.TailRequest, resp *nodev1.FeedResponse, asOf time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now, jumped, moved := time.Now(), resp.Foreign || resp.Expired, resp.Position != t.cells[cell].head
	if resp.More {
		asOf = t.cells[cell].asOf
	}
	reached := resp.Position
	if !jumped {
		reached = max(reached, t.cells[cell].reached)
	}
	t.cells[cell] = tail{polling: true, origin: resp.Origin, head: resp.Position, asOf: asOf, reached: reached}
	for _, entry := range resp.Entries {
		if w := t.watches[entry.Run]; w != nil && w.cells[cell].polled {
			r := &w.cells[cell]
			r.entries, r.heardAt = append(r.entries, entry), append(r.heardAt, now)
			w.wake()
		}
	}
	for i, end := range resp.Ends[:min(len(resp.Ends), len(req.EndsOf))] {
		if w := t.watches[req.EndsOf[i]]; w != nil && w.cells[cell].polled {
			r := &w.cells[cell]
			r.endKnown, r.whole, r.after = true, end <= min(resp.Start, r.after), min(r.after, end)
		}
	}
	if !jumped && !moved {
		return
	}
	for _, w := range t.watches {
		if r := &w.cells[cell]; r.wanted && (jumped || moved && !r.polled) {
			*r = recent{wanted: true, after: resp.Position}
			w.wake()
		}
	}
}

func (w *watch) wake() {
	close(w.news)
	w.news = make(chan struct{})
}
