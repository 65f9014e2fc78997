package simulation

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/results/feedindex"
	"github.com/swarmbox/swarmbox/internal/results/segment"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// announceSooner is the pause between announcements until the ledger has a cell ID.
const announceSooner = 100 * time.Millisecond

// A collector stands in for package collector.
type collector struct {
	nodev1.UnimplementedCollectorServer
	*process
	cell    *cell // nil if it is another cluster's
	queue   []*pendingShip
	latest  *nodev1.AnnounceResponse
	clockMs int64
}

type pendingShip struct {
	request      *nodev1.ShipRequest
	done, stored bool
	refused      []uint32
}

func (c *cell) runCollector(p *process) {
	collector := &collector{process: p, cell: c}
	p.serves = collector
	for _, replica := range p.ledgers.Cell(c.number).ByPreference() {
		p.Go(func() { collector.announce(replica) })
	}
	if c.number == 0 && !c.founded {
		p.Go(func() { // as an operator would, until it has succeeded once
			_, _, err := p.ledgers.Cells().Init(forever, func(error) {})
			c.founded = err == nil
		})
	}
	p.Go(collector.reindexWhenAsked)
	p.Go(collector.storeNotesWhenDue)
	collector.doChores()
}

func (c *collector) announce(to nodev1.LedgerClient) {
	var mark uint64
	for pause := announceSooner; ; c.sleep(pause) {
		ctx, cancel := c.env.WithTimeout(forever, time.Second)
		resp, err := to.Announce(ctx, &nodev1.AnnounceRequest{
			Address: c.address, StoredCellIds: c.cell.storedIDs, StoreSearched: true, StoreReceiptRead: true, StoredFoundings: c.cell.storedMarks, ListedUnder: mark,
		})
		cancel()
		if err != nil {
			continue
		}
		if resp.CellId == "" {
			if len(c.cell.storedIDs) == 0 && resp.DrawCellId {
				c.cell.storedIDs = []string{nodev1.NewCellID(resp.Founding, c.random.Uint64())}
			}
			pause = announceSooner
			continue
		}
		pause, mark = time.Second, cmp.Or(resp.StoreMark, resp.Founding)
		if !slices.Contains(c.cell.storedMarks, mark) {
			c.cell.storedMarks, pause = append(c.cell.storedMarks, mark), announceSooner
		}
		if resp.Life != c.latest.GetLife() {
			c.clockMs = 0
		}
		c.latest, c.clockMs = resp, max(c.clockMs, resp.ClockMs)
	}
}

// is makes the check that package wire makes of whom a caller wants.
func (c *collector) is(wanted rpc.Target) bool {
	return c.cell != nil && c.cell.number == wanted.Cell && wanted.Life == c.latest.GetLife()
}

func (c *collector) Ship(_ context.Context, req *nodev1.ShipRequest) (*nodev1.ShipResponse, error) {
	if c.cell == nil || len(req.Shipments) == 0 { // the second asks for a turn, and need not wait for one
		return &nodev1.ShipResponse{}, nil
	}
	ship := &pendingShip{request: req}
	c.queue = append(c.queue, ship)
	if len(c.queue) == 1 {
		c.env.AfterFunc(c.upTo(time.Second), c.write)
	}
	if c.Plant != AckTooSoon {
		c.Await(func() bool { return ship.done })
		if !ship.stored {
			return nil, errUnreachable
		}
	}
	return &nodev1.ShipResponse{RefusedIncarnations: ship.refused}, nil
}

func (c *collector) put(data []byte, index bool, folder uint64) *nodev1.Segment {
	id := &nodev1.Segment{BornMs: c.clockMs, Nonce: c.random.Uint64(), Index: index, Folder: folder}
	c.cell.store[segment.Name(id)] = data
	return id
}

func (c *collector) write() {
	ships, requests := c.queue, []*nodev1.ShipRequest{}
	c.queue = nil
	for _, ship := range ships {
		requests = append(requests, ship.request)
	}
	data, entries := segment.Pack(requests)
	req := &nodev1.CommitRequest{Segment: c.put(data, false, c.latest.GetFolder()), Entries: entries}
	if c.cell.disowns && !c.healed {
		c.disown(entries)
	}
	resp := query(c.process, c.cell.number, nodev1.LedgerClient.Commit, req)
	for _, ship := range ships {
		ship.done, ship.stored = true, resp != nil && !resp.TooOld
		if c.Plant != AckIgnored {
			refused := req.RefusedBy(resp)
			ship.refused = slices.Concat(refused[ship.request.Worker], refused[disowned+ship.request.Worker])
		}
	}
}

// disowned goes before a worker's name, to make the ledger refuse its results.
const disowned = "not "

// disown is the fault of that name.
func (c *collector) disown(entries []*nodev1.CommitRequest_Entry) {
	c.cell.disowns = false
	for _, e := range entries {
		b := c.truth.boxes[sandbox.ID{Cell: c.cell.number, Incarnation: e.Incarnation, Seq: e.Exit.Seq}]
		if b == nil || b.forgotten { // the planted AnyAddress brings other cells' results
			continue // a new life would believe the name
		}
		e.Worker = disowned + e.Worker
		for _, other := range c.truth.minted { // a refusal names a whole incarnation
			other.disowned = other.disowned || other.inc == b.inc
		}
	}
}

func (c *collector) storeNotesWhenDue() {
	for ; ; c.sleep(time.Second) {
		if !c.latest.GetNotesDue() {
			continue
		}
		if notes := query(c.process, c.cell.number, nodev1.LedgerClient.DueNotes, &apiv1.Empty{}); notes.SizeVT() > 0 {
			id := &nodev1.Segment{BornMs: c.clockMs, Nonce: c.random.Uint64(), Notes: true, Folder: c.latest.Folder}
			c.cell.store[segment.Name(id)] = segment.PackNotes(notes)
			query(c.process, c.cell.number, nodev1.LedgerClient.Commit, &nodev1.CommitRequest{Segment: id, Notes: notes})
		}
	}
}

func (c *collector) reindexWhenAsked() {
	for ; ; c.sleep(time.Second) {
		if due := c.latest; due.GetReindex() && c.reindex(due) {
			c.note("indexed again", "cell %d", c.cell.number)
			query(c.process, c.cell.number, nodev1.LedgerClient.Reindex, &nodev1.ReindexRequest{Life: due.Life, Done: true})
		}
	}
}

// reindex reports whether it has committed every segment of the earlier lives.
func (c *collector) reindex(due *nodev1.AnnounceResponse) bool {
	unindexed := query(c.process, c.cell.number, nodev1.LedgerClient.Reindex, &nodev1.ReindexRequest{Life: due.Life, Segments: c.list().Segments})
	for _, req := range slices.Concat(segment.Recommits(unindexed.GetSegments(), due.RecentMs)) {
		switch data := c.cell.store[segment.Name(req.Segment)]; {
		case req.Segment.Notes:
			req.Notes = segment.ReadNotes(data)
		case !req.Segment.Index:
			req.Entries = segment.Index(data)
		}
		if query(c.process, c.cell.number, nodev1.LedgerClient.Commit, req) == nil {
			return false
		}
	}
	return unindexed != nil
}

func (c *collector) list() *nodev1.Segments {
	found := &nodev1.Segments{}
	for _, name := range slices.Sorted(maps.Keys(c.cell.store)) {
		id, _ := segment.ParseName(name)
		found.Segments = append(found.Segments, id)
	}
	return found
}

// doChores files the feed's older entries and sweeps the store, as a collector does.
func (c *collector) doChores() {
	for ; ; c.sleep(c.between(0, 20*time.Second)) {
		c.file()
		found := c.list()
		garbage := query(c.process, c.cell.number, nodev1.LedgerClient.Garbage, found)
		if c.Plant == EagerSweep && len(found.Segments) > 0 {
			garbage = &nodev1.Segments{Segments: found.Segments[:len(found.Segments)/2]}
		}
		for _, id := range garbage.GetSegments() {
			c.note("swept", "%s", segment.Name(id))
			delete(c.cell.store, segment.Name(id))
		}
	}
}

func (c *collector) file() {
	due := c.latest
	if due.GetFileThrough() <= due.GetFileAfter() {
		return
	}
	tail := query(c.process, c.cell.number, nodev1.LedgerClient.Tail, &nodev1.TailRequest{Origin: nodev1.OriginOf(due.Life), After: due.FileAfter})
	if tail == nil || tail.Foreign || tail.Expired || tail.Position < due.FileThrough {
		return
	}
	var builder feedindex.Builder
	for _, entry := range tail.Entries {
		if entry.Position <= due.FileThrough {
			builder.Add(entry)
		}
	}
	data, indexFile := builder.Pack(due.FileAfter, due.FileThrough)
	indexFile.Copies = []*nodev1.Segment{c.put(data, true, due.Folder), c.put(data, true, due.Folder)}
	c.sleep(c.upTo(5 * time.Second))
	query(c.process, c.cell.number, nodev1.LedgerClient.File, indexFile)
}
