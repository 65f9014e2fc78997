package collector

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/results/segment"
	"github.com/swarmbox/swarmbox/internal/results/shipment"
	"github.com/swarmbox/swarmbox/internal/store"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// After a repair, the ledger may not know the segments of the cell's earlier lives. Each collector then reads those that the ledger
// still lacks, and commits them again. One that restarts, or comes second, skips what has been done.

const (
	reindexPause = announceEvery / 2
	// reindexAtOnce is how many segments a collector has in memory for this.
	reindexAtOnce = 4
	// reindexReadTimeout bounds the reading of one piece of a segment.
	reindexReadTimeout = time.Minute
)

func (c *collector) reindexLoop() {
	var warnedAt time.Time
	for ctxtime.Sleep(c.ctx, reindexPause) {
		c.mu.Lock()
		latest := c.latest
		c.mu.Unlock()
		if !latest.GetReindex() {
			continue
		}
		err := c.reindex(latest.Life, latest.Folder)
		if err != nil && c.ctx.Err() == nil && time.Since(warnedAt) > warnEvery {
			warnedAt = time.Now()
			c.Logger.Warn("cannot index the results of the cell's earlier lives; their sandboxes get 503 meanwhile", "error", err)
		}
	}
}

func (c *collector) reindex(life, folder uint64) error {
	var earlier []*nodev1.Segment
	listing, cancel := context.WithTimeout(c.ctx, sweepTimeout)
	defer cancel()
	err := c.store.List(listing, c.folder(), func(names []string) error {
		for _, name := range names {
			if id, ok := segment.ParseName(name); ok && id.Folder != folder {
				earlier = append(earlier, id)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	// One segment that cannot be read must not keep the others from their feeds.
	var firstErr error
	for commits := range slices.Chunk(segment.Recommits(earlier), reindexAtOnce) {
		req := &nodev1.ReindexRequest{Life: life}
		for _, commit := range commits {
			req.Segments = append(req.Segments, commit.Segment)
		}
		unindexed, err := c.askReindex(req)
		if err != nil {
			return err
		}
		var group errgroup.Group
		for _, commit := range commits {
			same := func(id *nodev1.Segment) bool { return proto.Equal(id, commit.Segment) }
			if slices.ContainsFunc(unindexed.Segments, same) {
				group.Go(func() error { return c.recommit(commit.CloneVT()) })
			}
		}
		firstErr = cmp.Or(firstErr, group.Wait())
	}
	if firstErr != nil {
		return firstErr
	}
	_, err = c.askReindex(&nodev1.ReindexRequest{Life: life, Done: true})
	if err == nil {
		c.Logger.Info("the results of the cell's earlier lives are indexed again", "objects", len(earlier))
	}
	return err
}

func (c *collector) askReindex(req *nodev1.ReindexRequest) (*nodev1.Segments, error) {
	ctx, cancel := context.WithTimeout(c.ctx, commitTimeout)
	defer cancel()
	return ledgerclient.Call(ctx, c.ledger, nodev1.LedgerClient.Reindex, req)
}

// recommit commits an index file too, with no entries, so that it expires as a segment does.
func (c *collector) recommit(req *nodev1.CommitRequest) error {
	if !req.Segment.Index {
		name := segment.Name(req.Segment)
		data, err := c.readWhole(name)
		if err != nil {
			return fmt.Errorf("reading %s: %w", name, err)
		}
		if len(data) == 0 {
			return nil // it was deleted after the listing, or its write had hardly begun
		}
		req.Entries = segment.Index(data)
	}
	ctx, cancel := context.WithTimeout(c.ctx, commitTimeout)
	defer cancel()
	_, err := ledgerclient.Call(ctx, c.ledger, nodev1.LedgerClient.Commit, req)
	return err
}

func (c *collector) readWhole(name string) ([]byte, error) {
	var data []byte
	for {
		offset := len(data)
		data = slices.Grow(data, shipment.SegmentBytes)[:offset+shipment.SegmentBytes]
		ctx, cancel := context.WithTimeout(c.ctx, reindexReadTimeout)
		err := c.store.Get(ctx, c.folder(), name, int64(offset), data[offset:])
		cancel()
		if n, short := errors.AsType[store.Short](err); short {
			return data[:offset+int(n)], nil
		}
		if err != nil {
			return nil, err
		}
	}
}
