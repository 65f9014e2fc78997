package collector

import (
	"math/rand/v2"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/async/progress"
	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/results/feedindex"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// Collectors look at random times, so that they seldom file the same index file.
	minFilePause, maxFilePause = 2 * announceEvery, 10 * announceEvery
	fileTimeout                = 2 * time.Minute
	// indexFileCopies keeps damage to the index from costing any result.
	indexFileCopies = 2
)

// fileLoop moves the older part of the feed from the ledger's memory to the store.
func (c *collector) fileLoop() {
	for ctxtime.Sleep(c.ctx, minFilePause+rand.N(maxFilePause-minFilePause)) {
		c.fileIfDue()
	}
}

func (c *collector) fileIfDue() {
	c.mu.Lock()
	due, storeIsUp := c.latest, c.storeErr == nil
	c.mu.Unlock()
	if storeIsUp && due.GetFileThrough() > due.GetFileAfter() {
		if err := c.file(due); err != nil && c.ctx.Err() == nil {
			c.Logger.Warn("cannot file the feed's older entries; the ledger keeps them", "error", err)
		}
	}
}

func (c *collector) file(due *nodev1.AnnounceResponse) error {
	ctx, cancel := progress.Watch(c.ctx, env.Env{}, fileTimeout)
	defer cancel()
	var builder feedindex.Builder
	for after := due.FileAfter; after < due.FileThrough; {
		req := &nodev1.TailRequest{Origin: nodev1.OriginOf(due.Life), After: after}
		tail, err := ledgerclient.Call(ctx, c.ledger, nodev1.LedgerClient.Tail, req)
		if err != nil || tail.Foreign || tail.Expired || tail.Position == after {
			return err // if nil, another collector came first
		}
		for _, entry := range tail.Entries {
			if entry.Results != nil {
				entry.Results.Collector = "" // it will have forgotten them
			}
			if entry.Position <= due.FileThrough {
				builder.Add(entry)
			}
		}
		after = tail.Position
	}
	data, v := builder.Pack(due.FileAfter, due.FileThrough)
	for range indexFileCopies {
		_, clockMs, err := c.folderAndClock()
		if err != nil {
			return err
		}
		id := &nodev1.Segment{BornMs: clockMs, Nonce: rand.Uint64(), Index: true, Folder: due.Folder}
		err = c.putSegment(ctx, id, data, false)
		if err != nil && len(data) > pieceBytes {
			err = c.putSegment(ctx, id, data, true)
		}
		if err != nil {
			return err
		}
		v.Copies = append(v.Copies, id)
	}
	_, err := ledgerclient.Call(ctx, c.ledger, nodev1.LedgerClient.File, v)
	return err
}
