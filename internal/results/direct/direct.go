// Package direct is the alternative to collectors' segments: each worker writes its own objects to
// the store, and commits them itself. The ledger still batches the commits into its log, and
// collectors still read for schedulers. See journal/result-segments.md.
package direct

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/results/segment"
	"github.com/swarmbox/swarmbox/internal/results/store"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const maxPuts = 16 // for one worker, at once

// A Writer takes the place of a collector for one worker's spool.
type Writer struct {
	nodev1.CollectorClient
	Store  store.Store
	Ledger *ledgerclient.Cell
	// Cell is what a collector of the cell would announce, with the address of one that reads.
	Cell *nodev1.AnnounceRequest
	// PerResult writes an object for each result, rather than for each batch.
	PerResult bool
	// Every is the least time from one batch to the next, which makes batches larger.
	Every time.Duration

	folder  string
	clockMs int64
	heardAt time.Time
}

// Start learns the cell's folder and clock.
func (w *Writer) Start(ctx context.Context) error {
	resp, err := ledgerclient.Call(ctx, w.Ledger, nodev1.LedgerClient.Announce, w.Cell)
	if err != nil {
		return err
	}
	w.folder, w.clockMs, w.heardAt = fmt.Sprintf("cell-%d-%016x", w.Cell.Cell, resp.CellUid), resp.ClockMs, time.Now()
	return nil
}

// Ship returns once the results are stored and committed.
func (w *Writer) Ship(ctx context.Context, req *nodev1.ShipRequest, _ ...grpc.CallOption) (*apiv1.Empty, error) {
	// No other worker's results wait behind these, so there is nothing to fail over to.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 30*time.Second)
	defer cancel()
	next := time.Now().Add(w.Every)
	var puts errgroup.Group
	puts.SetLimit(maxPuts)
	for rest := req.Shipments; len(rest) > 0; {
		n := len(rest)
		if w.PerResult {
			n = 1
		}
		part := &nodev1.ShipRequest{Worker: req.Worker, Shipments: rest[:n]}
		puts.Go(func() error { return w.write(ctx, part) })
		rest = rest[n:]
	}
	err := puts.Wait()
	time.Sleep(time.Until(next))
	return &apiv1.Empty{}, err
}

func (w *Writer) write(ctx context.Context, req *nodev1.ShipRequest) error {
	id := &nodev1.Segment{BornMs: w.clockMs + time.Since(w.heardAt).Milliseconds(), Nonce: rand.Uint64()}
	data, entries := segment.Pack([]*nodev1.ShipRequest{req})
	if err := w.Store.Put(ctx, w.folder, segment.Name(id), data); err != nil {
		return err
	}
	commit := &nodev1.CommitRequest{Segment: id, Collector: w.Cell.Address, Entries: entries}
	resp, err := ledgerclient.Call(ctx, w.Ledger, nodev1.LedgerClient.Commit, commit)
	if err == nil && resp.TooOld {
		return errors.New("the object took too long to write")
	}
	return err
}
