package collector

import (
	"context"
	"fmt"
	"time"

	"github.com/swarmbox/swarmbox/internal/memory/budget"
	"github.com/swarmbox/swarmbox/internal/results/segment"
	"github.com/swarmbox/swarmbox/internal/results/shipment"
	"github.com/swarmbox/swarmbox/internal/rpc/wire"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// workingEvery is how often a worker that is waiting is told that the collector's writes are moving.
const workingEvery = 500 * time.Millisecond

// Ship returns once the results are stored and committed. A request with no results asks for a turn to send a backlog.
func (c *collector) Ship(ctx context.Context, req *nodev1.ShipRequest) (*nodev1.ShipResponse, error) {
	if shipment.Fit(req.Shipments) < len(req.Shipments) {
		return nil, sandbox.BadRequest("a request may have %d shipments, with %d bytes of exits", shipment.SegmentResults, shipment.ExitBytes)
	}
	if req.Awaited && len(req.Shipments) == 0 {
		c.hurry()
		return &nodev1.ShipResponse{}, nil
	}
	p := parcel{request: req, bytes: req.SizeVT(), done: make(chan outcome, 1)}
	for _, sh := range req.Shipments {
		p.exitBytes += sh.Exit.SizeVT()
		if sh.Exit == nil || sh.Exit.ResultLost {
			return nil, sandbox.BadRequest("a shipment has no exit, or one that says that its result is lost")
		}
	}
	if wire.PeerOf(ctx) != "" {
		if err := c.shares.take(ctx, wire.PeerOf(ctx), p.exitBytes+exitCost*len(req.Shipments)); err != nil {
			return nil, err
		}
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
		return &nodev1.ShipResponse{NotYet: !c.turns.await(ctx, wire.PeerOf(ctx), req.Worker, int64(req.WantsBytes))}, nil
	}
	return c.awaitOutcome(ctx, p)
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
	if why := c.packer.refusalOf(p, time.Now()); why != "" {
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

// hurry has the next segment written soon. The request that is awaited may have yet to arrive.
func (c *collector) hurry() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.packer.awaited = true
	c.startWrites()
}

// writeWhenDue calls the packer again when it has asked for that.
func (c *collector) writeWhenDue() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.startWrites()
}

// awaitOutcome waits even if the caller has gone, since the queued results are charged to this call.
func (c *collector) awaitOutcome(ctx context.Context, p parcel) (*nodev1.ShipResponse, error) {
	ticker := time.NewTicker(workingEvery)
	defer ticker.Stop()
	for {
		select {
		case got := <-p.done:
			return got.response, got.err
		case <-ticker.C:
		}
		c.mu.Lock()
		moving := c.packer.moving(time.Now())
		c.mu.Unlock()
		if moving && ctx.Err() == nil {
			wire.StillWorking(ctx)
		}
	}
}
