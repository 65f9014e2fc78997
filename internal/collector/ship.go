package collector

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/memory/budget"
	"github.com/swarmbox/swarmbox/internal/process/metrics"
	"github.com/swarmbox/swarmbox/internal/results/segment"
	"github.com/swarmbox/swarmbox/internal/results/shipment"
	"github.com/swarmbox/swarmbox/internal/rpc/wire"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	putTimeout    = 15 * time.Second
	commitTimeout = 10 * time.Second
)

// Ship returns once the results are stored and committed. A request with no results asks for a turn to send a backlog.
func (c *collector) Ship(ctx context.Context, req *nodev1.ShipRequest) (*nodev1.ShipResponse, error) {
	if shipment.Fit(req.Shipments) < len(req.Shipments) {
		return nil, sandbox.BadRequest("a request may have %d shipments, with %d bytes of exits", shipment.SegmentResults, shipment.ExitBytes)
	}
	p := parcel{request: req, bytes: req.SizeVT(), done: make(chan outcome, 1)}
	for _, sh := range req.Shipments {
		p.exitBytes += sh.Exit.SizeVT()
		if sh.Exit == nil || sh.Exit.ResultLost {
			return nil, sandbox.BadRequest("a shipment has no exit, or one that says that its result is lost")
		}
	}
	if wire.PeerOf(ctx) != "" {
		if err := c.checkResults(ctx, req); err != nil {
			return nil, err
		}
	}
	if len(req.Shipments) > 0 {
		defer c.turns.begin(req.Worker)()
	}
	if err := c.enqueue(p); err != nil {
		return nil, err
	}
	if len(req.Shipments) == 0 {
		return &nodev1.ShipResponse{NotYet: !c.turns.await(ctx, req.Worker, int64(req.WantsBytes))}, nil
	}
	got := <-p.done // wait even if the caller has gone, since the queued results are charged to this call
	return got.response, got.err
}

// checkResults requires that each result names the sandbox that it is shipped for. The ledger checks who owns that sandbox
// but never sees the result, and readers see only the result. It also records the memory that each will take to decode.
func (c *collector) checkResults(ctx context.Context, req *nodev1.ShipRequest) error {
	var largest uint32
	for _, sh := range req.Shipments {
		largest = max(largest, segment.ExpandedSize(sh.Result))
	}
	give, err := budget.Take(ctx, int(largest)) // one is expanded at a time
	if err != nil {
		return err
	}
	defer give()
	for _, sh := range req.Shipments {
		result, objectBytes, err := segment.Decode(sh.Result)
		id := sandbox.ID{Cell: uint32(c.Cell), Incarnation: sh.Incarnation, Seq: sh.Exit.Seq}
		if err != nil || result.Id != id.String() || result.Run != sh.Exit.Run {
			return apiv1.Errorf(apiv1.Error_forbidden, "%s shipped a result that cannot be read, or is not that of its exit", req.Worker)
		}
		if ctx.Err() != nil {
			return c.unavailable(ctx.Err())
		}
		sh.ObjectBytes = objectBytes
	}
	return nil
}

func (c *collector) enqueue(p parcel) error {
	if _, _, err := c.folderAndClock(); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.storeErr != nil {
		return c.unavailable(fmt.Errorf("its store is down: %w", c.storeErr))
	}
	if why := c.packer.refusal(time.Now()); why != "" {
		return c.unavailable(why)
	}
	if len(p.request.Shipments) > 0 {
		c.packer.add(p)
		c.startWrites()
	}
	return nil
}

// startWrites does what the packer says. The caller holds mu.
func (c *collector) startWrites() {
	parcels, wait := c.packer.next(time.Now())
	for ; parcels != nil; parcels, wait = c.packer.next(time.Now()) {
		go c.deliver(parcels)
	}
	if wait > 0 {
		c.due.Reset(wait)
	}
}

// writeWhenDue calls the packer again when it has asked for that.
func (c *collector) writeWhenDue() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.startWrites()
}

// deliver writes one segment and answers its parcels.
func (c *collector) deliver(parcels []parcel) {
	requests := make([]*nodev1.ShipRequest, len(parcels))
	for i, p := range parcels {
		requests[i] = p.request
	}
	refused, err := c.write(requests)
	if err != nil {
		err = c.unavailable(err)
	}
	for _, p := range parcels {
		p.done <- outcome{&nodev1.ShipResponse{Crowded: len(parcels) > 1, RefusedIncarnations: refused[p.request.Worker]}, err}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.packer.finished(time.Now())
	c.startWrites()
}

// write stores a segment and commits it. Whatever fails, workers ship the results again, the ledger
// keeps only the first commit of each, and a segment that was never committed is swept away. It returns
// each worker's incarnations that the ledger refused.
func (c *collector) write(requests []*nodev1.ShipRequest) (refused map[string][]uint32, err error) {
	folder, clockMs, err := c.folderAndClock()
	if err != nil {
		return nil, err
	}
	id := &nodev1.Segment{BornMs: clockMs, Nonce: rand.Uint64(), Folder: folder}
	data, entries := segment.Pack(requests)
	if err := c.put(segment.Name(id), data); err != nil {
		c.storeFailed(err)
		return nil, err
	}
	// Readers may ask as soon as the ledger has the commit.
	c.cache.add(id, data)
	req := &nodev1.CommitRequest{Segment: id, Collector: c.Advertise, Entries: entries}
	resp, err := c.commit(req)
	return req.RefusedBy(resp), err
}

func (c *collector) put(name string, data []byte) error {
	ctx, cancel := context.WithTimeout(c.ctx, putTimeout)
	defer cancel()
	began := time.Now()
	err := c.store.Put(ctx, c.folder(), name, data)
	if err == nil && name != probeName && name != receiptName { // which another collector may be writing too
		// The write may have gone to another store, just before the cell's came back to pass the check.
		if readErr := c.store.Get(ctx, c.folder(), name, 0, make([]byte, 1)); readErr != nil {
			err = fmt.Errorf("reading %s back: %w", name, readErr)
		}
	}
	metrics.Store.Wrote(len(data), began, err)
	return err
}

func (c *collector) commit(req *nodev1.CommitRequest) (*nodev1.CommitResponse, error) {
	ctx, cancel := context.WithTimeout(c.ctx, commitTimeout)
	defer cancel()
	resp, err := ledgerclient.Call(ctx, c.ledger, nodev1.LedgerClient.Commit, req)
	if err == nil && resp.TooOld {
		err = errors.New("the segment took too long to write, or its cell has been rebuilt")
	}
	if err == nil {
		c.hasCommitted.Store(true)
	}
	c.committed.Store(true)
	if err != nil && c.ctx.Err() == nil {
		c.Logger.Warn("cannot commit a segment", "segment", segment.Name(req.Segment), "error", err)
	}
	return resp, err
}
