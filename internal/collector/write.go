package collector

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/async/progress"
	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/process/metrics"
	"github.com/swarmbox/swarmbox/internal/results/segment"
	"github.com/swarmbox/swarmbox/internal/results/shipment"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// How long a write to the store, and a commit, may stand still. One that moves can take any time.
const putTimeout, commitTimeout = 15 * time.Second, 10 * time.Second

// A commit of over largeCommitBytes gets largeCommitPatience to show that it is moving, before it goes to another replica too.
const largeCommitBytes, largeCommitPatience = 64 << 10, 2 * time.Second

var (
	errTooLarge = errors.New("the segment seems to be too large")
	errCutShort = errors.New("a large commit failed on its way over a narrow link")
)

// A delivery is some parcels on their way to the store. They make one segment, unless that is too large.
type delivery struct {
	shipments []*nodev1.Shipment
	workers   []string // of each shipment
	committed []bool   // for each shipment
	refused   map[string][]uint32
}

// deliver writes some parcels and answers them.
func (c *collector) deliver(parcels []parcel) {
	d := &delivery{refused: map[string][]uint32{}}
	for _, p := range parcels {
		for _, sh := range p.request.Shipments {
			d.shipments, d.workers = append(d.shipments, sh), append(d.workers, p.request.Worker)
		}
	}
	d.committed = make([]bool, len(d.shipments))
	err := c.writeAll(d)
	c.mu.Lock()
	c.packer.finished(parcels, time.Now())
	c.startWrites()
	c.mu.Unlock()
	if slices.Contains(d.committed, true) {
		if unproven := c.storeReceipt(); unproven != nil {
			err = unproven
			clear(d.committed)
		}
	}
	committed := d.committed
	for _, p := range parcels {
		resp := &nodev1.ShipResponse{Crowded: len(parcels) > 1, RefusedIncarnations: d.refused[p.request.Worker]}
		n := len(p.request.Shipments)
		for i := range n {
			if !committed[i] {
				resp.Postponed = append(resp.Postponed, uint32(i))
			}
		}
		committed = committed[n:]
		if err != nil && len(resp.Postponed) == n {
			p.done <- outcome{err: c.unavailable(err)}
		} else {
			p.done <- outcome{response: resp}
		}
	}
}

// writeAll divides a segment that is too large, and passes over a result that fails even in pieces. It stops at any other failure.
func (c *collector) writeAll(d *delivery) error {
	for from := 0; from < len(d.shipments); {
		limit := c.sizes.get()
		to := from + shipment.FitBytes(d.shipments[from:], limit)
		err := c.write(d, from, to, limit)
		switch {
		case err == nil:
			from = to
		case !errors.Is(err, errTooLarge):
			return err
		case to == from+1 && d.shipments[from].SizeVT() > limit:
			c.Logger.Error("cannot store a large result; its worker will ship its others, and try again",
				"worker", d.workers[from], "bytes", len(d.shipments[from].Result), "error", err)
			from = to
		}
	}
	return nil
}

// write stores part of a delivery as a segment, and commits it. Whatever fails, workers ship the results again, the ledger
// keeps only the first commit of each, and a segment that was never committed is swept away.
func (c *collector) write(d *delivery, from, to, limit int) error {
	folder, clockMs, err := c.folderAndClock()
	if err != nil {
		return err
	}
	var requests []*nodev1.ShipRequest
	bytes := 0
	for i := from; i < to; i++ {
		requests = append(requests, &nodev1.ShipRequest{Worker: d.workers[i], Shipments: d.shipments[i : i+1]})
		bytes += d.shipments[i].SizeVT()
	}
	id := &nodev1.Segment{BornMs: clockMs, Nonce: rand.Uint64(), Folder: folder}
	data, entries := segment.Pack(requests)
	// The quick start of a write does not count, or new ones would hide that every commit hangs.
	began := time.Now()
	ctx := progress.Listen(c.ctx, func() {
		if time.Since(began) > stuckAfter/2 {
			c.writeMoved()
		}
	})
	err = c.putSegment(ctx, id, data, bytes > limit)
	if err != nil {
		if bytes <= minSegmentBytes || errors.Is(err, errForeignStore) || c.probeWithin(stuckAfter) != nil {
			c.storeFailed(err)
			return err
		}
		c.sizes.failed(bytes)
		c.writeMoved()
		return fmt.Errorf("%w: %w", errTooLarge, err)
	}
	// Readers may ask as soon as the ledger has the commit.
	c.cache.add(id, data)
	req := &nodev1.CommitRequest{Segment: id, Collector: c.Advertise, Entries: entries}
	commitBegan := time.Now()
	resp, err := c.commit(ctx, req)
	c.mu.Lock()
	c.packer.window.committed(bytes, commitTime(resp, time.Since(commitBegan)))
	c.mu.Unlock()
	if err != nil {
		c.sizes.failed(bytes)
		if bytes > minSegmentBytes && (err == errCutShort || resp.GetTooOld() && len(entries) == 1) {
			return fmt.Errorf("%w: %w", errTooLarge, err)
		}
		return err
	}
	c.sizes.stored()
	c.writeMoved()
	for worker, incarnations := range req.RefusedBy(resp) {
		d.refused[worker] = append(d.refused[worker], incarnations...)
	}
	for i := from; i < to; i++ {
		d.committed[i] = true
	}
	return nil
}

func (c *collector) writeMoved() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.packer.progressAt = time.Now()
}

// putSmall is for an object that is not a segment or an index file.
func (c *collector) putSmall(name string, data []byte) error {
	ctx, cancel := context.WithTimeout(c.ctx, putTimeout)
	defer cancel()
	return c.put(ctx, name, data)
}

func (c *collector) put(ctx context.Context, name string, data []byte) error {
	began := time.Now()
	err := c.store.Put(ctx, c.folder(), name, data)
	if err == nil && name != probeName && !strings.HasPrefix(name, receiptPrefix) { // which another collector may have replaced
		if readErr := c.store.readBack(ctx, name); readErr != nil {
			err = fmt.Errorf("reading %s back: %w", name, readErr)
		}
	}
	metrics.Store.Wrote(len(data), began, err)
	return err
}

func (c *collector) commit(ctx context.Context, req *nodev1.CommitRequest) (*nodev1.CommitResponse, error) {
	ctx, cancel := progress.Watch(ctx, env.Env{}, commitTimeout)
	defer cancel()
	resp, err := c.sendCommit(ctx, req)
	if err == nil && resp.TooOld {
		err = errors.New("the segment took too long to write, or its cell has been rebuilt")
	}
	if err == nil {
		c.hasCommitted.Store(true)
	} else {
		c.receiptKeeper.behind.Store(true)
	}
	if err != nil && c.ctx.Err() == nil {
		c.Logger.Warn("cannot commit a segment", "segment", segment.Name(req.Segment), "error", err)
	}
	return resp, err
}

func (c *collector) sendCommit(ctx context.Context, req *nodev1.CommitRequest) (*nodev1.CommitResponse, error) {
	resp, err := c.callCommit(ctx, req)
	c.hearProof(resp)
	if req.Segment != nil {
		c.hearReceipt(resp)
	}
	return resp, err
}

// callCommit does not begin a large commit again once it has broken off on a narrow link, where it might do so for ever.
func (c *collector) callCommit(ctx context.Context, req *nodev1.CommitRequest) (*nodev1.CommitResponse, error) {
	if req.SizeVT() <= largeCommitBytes {
		return ledgerclient.Call(ctx, c.ledger, nodev1.LedgerClient.Commit, req)
	}
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	send := func(to nodev1.LedgerClient, ctx context.Context, req *nodev1.CommitRequest, _ ...grpc.CallOption) (*nodev1.CommitResponse, error) {
		var slow atomic.Bool
		resp, err := to.Commit(progress.Listen(ctx, func() { slow.Store(true) }), req)
		if err != nil && slow.Load() {
			giveUp(errCutShort)
		}
		return resp, err
	}
	resp, err := ledgerclient.Hedge(ctx, c.ledger, largeCommitPatience, send, req)
	if err != nil && context.Cause(ctx) == errCutShort {
		err = errCutShort
	}
	return resp, err
}
