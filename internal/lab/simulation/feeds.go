package simulation

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/results/feedindex"
	"github.com/swarmbox/swarmbox/internal/results/segment"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// This file follows a result from its commit until it expires. Each cell's feed is copied as it is
// committed, and whatever a reader gets, however much later, is held against that copy.

type fedEntry struct {
	*nodev1.FeedEntry
	at      time.Duration
	entries int // in the log, with the one that made it
}

// copyFeed runs after each commit.
func (c *cell) copyFeed() {
	req := &nodev1.TailRequest{Origin: nodev1.OriginOf(c.latest.Panel().GetLife())}
	for req.After = c.fedThrough(); req.After < c.latest.FeedHead() && !c.failed(); req.After = c.fedThrough() {
		entries := c.latest.Tail(req).Entries
		c.require(len(entries) > 0, "P10", "the feed has nothing after %d", req.After)
		for _, entry := range entries {
			c.fed = append(c.fed, fedEntry{entry, c.now, len(c.log)})
			for _, id := range slices.Concat(entry.Lost, entry.ResultLost) {
				c.fedLoss(sandbox.IDOf(id), entry.Run)
			}
			results, err := segment.Results(c.fetch(entry.Results))
			c.require(err == nil && len(results) == len(entry.Results.GetSeqs()), "P10", "an extent of %s is unreadable: %v", entry.Run, err)
			for _, result := range results {
				c.fedResult(result, entry.Run)
			}
		}
	}
}

func (c *cell) fedThrough() uint64 {
	if len(c.fed) == 0 {
		return 0
	}
	return c.fed[len(c.fed)-1].Position
}

// keptThrough is the end of the feed that the last loss has left.
func (c *cell) keptThrough() uint64 {
	for _, e := range slices.Backward(c.fed) {
		if e.entries <= c.kept {
			return e.Position
		}
	}
	return 0
}

// fedAfter returns the entries that follow a position.
func (c *cell) fedAfter(position uint64) []fedEntry {
	i, _ := slices.BinarySearchFunc(c.fed, position+1, func(e fedEntry, p uint64) int { return int(e.Position) - int(p) })
	return c.fed[i:]
}

func (c *cell) outlived(e fedEntry) bool { return c.olderThan(e.at, c.resultRetention) }

// fetch returns nil if the object is not in the store.
func (c *cell) fetch(e *nodev1.Extent) []byte {
	if e == nil || c.store[segment.Name(e.Segment)] == nil {
		return nil
	}
	return c.store[segment.Name(e.Segment)][e.Offset:][:e.Length]
}

// A reader follows one run in one cell, in small pages from any replica. Now and then it goes away for
// up to twice the retention, and comes back with its cursor or with none.
type reader struct {
	*client
	cell *cell
	nodev1.FeedRequest
}

func (r *reader) follow() {
	for ; ; r.sleep(r.between(0, 2*time.Second)) {
		if !r.healed && r.chance(0.01) {
			r.sleep(r.upTo(2 * min(r.resultRetention, time.Minute)))
			if r.chance(0.3) {
				r.After, r.Origin = 0, 0
			}
			r.note("reader resumed", "%s in cell %d at %d", r.Run, r.cell.number, r.After)
		}
		for r.readPage() {
		}
	}
}

// readPage reports whether there is more to read at once.
func (r *reader) readPage() bool {
	c := r.cell
	head, losses, replaying := c.fedThrough(), c.losses, c.replaying
	req := &nodev1.FeedRequest{Run: r.Run, After: r.After, Origin: r.Origin, MaxBytes: r.random.Uint32N(2000), Linearizable: r.chance(0.5)}
	resp := query(r.process, c.number, nodev1.LedgerClient.Feed, req)
	if resp.GetExpired() && r.Plant == SilentSkip {
		resp = query(r.process, c.number, nodev1.LedgerClient.Feed, &nodev1.FeedRequest{Run: req.Run})
	}
	owed := c.fedAfter(req.After)
	life, _ := nodev1.SplitOrigin(r.Origin)
	switch {
	case resp == nil || losses != c.losses:
		return false
	case resp.Foreign && slices.Contains(c.lastOrigins, life):
		r.note("cursor of an earlier life", "%s in cell %d", r.Run, c.number)
		r.After, r.Origin = 0, 0
		return true
	case resp.Foreign || resp.Expired:
		r.note("cursor expired", "%s in cell %d at %d", r.Run, c.number, r.After)
		r.require(!resp.Foreign && len(owed) > 0 && c.outlived(owed[0]), "P10", "a good cursor of %s was turned down at %d", r.Run, r.After)
		r.After, r.Origin = 0, 0
		return true
	case resp.Filed != nil:
		entries, err := feedindex.Entries(c.fetch(pick(r.world, resp.Filed.Copies)), r.Run)
		if err != nil { // the answer was held up, and the index file has been swept meanwhile
			r.require(c.outlived(c.fedAfter(resp.Position)[0]), "P10", "an index file of cell %d is gone too soon", c.number)
			return false
		}
		r.note("read an index file", "%s in cell %d", r.Run, c.number)
		req.After, resp = resp.Position, &nodev1.FeedResponse{Origin: resp.Origin, Position: resp.Filed.Through, More: true}
		resp.Fill(req, slices.Values(entries))
	}
	mayLag := !req.Linearizable && len(resp.Entries) > 0
	reaches := func(head uint64) {
		r.require(resp.More || resp.Position >= head || mayLag, "P10", "a reader of %s was left at %d of %d, and told of no more", r.Run, resp.Position, head)
	}
	if replaying {
		r.note("page asked for before a new life", "%s in cell %d", r.Run, c.number)
		c.afterReplay(func() { reaches(c.keptThrough()) })
	} else {
		reaches(head)
	}
	r.check(owed, resp)
	r.After, r.Origin = resp.Position, resp.Origin
	return resp.More && !r.failed()
}

// check wants just the run's entries up to the page's position. Only a reader with no cursor may miss
// some, and only the expired.
func (r *reader) check(owed []fedEntry, page *nodev1.FeedResponse) {
	got, mayMiss := page.Entries, r.Origin == 0
	for _, e := range owed {
		switch {
		case e.Position > page.Position || e.Run != r.Run:
		case len(got) > 0 && got[0].Position == e.Position:
			same := slices.Equal(r.cell.fetch(got[0].Results), r.cell.fetch(e.Results)) && len(got[0].Lost) == len(e.Lost) && len(got[0].ResultLost) == len(e.ResultLost)
			r.require(same, "P10", "entry %d of %s has changed", e.Position, r.Run)
			r.require(e.Results == nil || r.cell.fetch(e.Results) != nil || r.cell.outlived(e), "P10", "entry %d of %s was swept too soon", e.Position, r.Run)
			got, mayMiss = got[1:], false
		default:
			r.require(mayMiss && r.cell.outlived(e), "P10", "a reader of %s was not given entry %d", r.Run, e.Position)
		}
	}
	r.require(len(got) == 0 && page.Position >= r.After, "P10", "a reader of %s at %d was given what is not next", r.Run, r.After)
}

// unread looks for a reader that has not caught up.
func (w *world) unread() string {
	for _, r := range w.client.readers {
		if r.After < r.cell.fedThrough() {
			return "a reader of " + r.Run + " is behind"
		}
	}
	return ""
}

// maxRenewals is how often an idle cell notes an incarnation in one result retention: three times, and once more if that was late.
const maxRenewals = 4

// unswept looks for an object that is still stored although its results have expired. An idle cell renews its notes, so it
// passes over notes that are not among the given names, if they are as few as renewals are.
func (w *world) unswept(old map[string]bool) string {
	for _, c := range w.cells {
		notedMs := map[uint32][]int64{} // by the first incarnation of each object, since one renewal may fill several
		for _, name := range slices.Sorted(maps.Keys(c.store)) {
			id, _ := segment.ParseName(name)
			if !id.GetNotes() || old[name] {
				return "the store still has " + name
			}
			var first uint32
			if noted := segment.ReadNotes(c.store[name]).GetIncarnations(); len(noted) > 0 {
				first = noted[0].Number
			}
			notedMs[first] = append(notedMs[first], id.BornMs)
		}
		for _, times := range notedMs {
			slices.Sort(times)
			if last := len(times) - 1; last >= maxRenewals && times[last]-times[last-maxRenewals] < w.resultRetention.Milliseconds() {
				return fmt.Sprintf("cell %d keeps writing notes", c.number)
			}
		}
	}
	return ""
}
