package collector

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/results/segment"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// notesPause is short, since a repair forgets what the ledger has yet to note. It is stretched at random, so that collectors
// seldom store the same notes. That would only waste an object.
const notesPause = 50 * time.Millisecond

// notesLoop keeps in the store what only the ledger knows: its losses, its exits, its expiries, and whose each incarnation is.
func (c *collector) notesLoop() {
	var warnedAt time.Time
	for ctxtime.Sleep(c.ctx, notesPause+rand.N(notesPause)) {
		if c.ready() != nil || !c.notesDue.Swap(false) {
			continue
		}
		stored, err := c.storeNotes()
		for stored && c.ctx.Err() == nil { // there may be more
			stored, err = c.storeNotes()
		}
		if err != nil && c.ctx.Err() == nil && time.Since(warnedAt) > warnEvery {
			warnedAt = time.Now()
			c.Logger.Warn("cannot store the ledger's notes; no status or key expires meanwhile", "error", err)
		}
	}
}

func (c *collector) storeNotes() (stored bool, err error) {
	ctx, cancel := context.WithTimeout(c.ctx, fileTimeout)
	defer cancel()
	notes, err := ledgerclient.Call(ctx, c.ledger, nodev1.LedgerClient.DueNotes, &apiv1.Empty{})
	if notes.SizeVT() == 0 {
		return false, err
	}
	return c.putNotes(ctx, notes)
}

func (c *collector) putNotes(ctx context.Context, notes *nodev1.Notes) (stored bool, err error) {
	folder, clockMs, err := c.folderAndClock()
	if err != nil {
		return false, err
	}
	id := &nodev1.Segment{BornMs: clockMs, Nonce: rand.Uint64(), Notes: true, Folder: folder}
	if err := c.putSegment(ctx, id, segment.PackNotes(notes), false); err != nil {
		return false, err
	}
	resp, err := c.sendCommit(ctx, &nodev1.CommitRequest{Segment: id, Notes: notes})
	if err != nil || resp.TooOld {
		return false, err
	}
	return true, c.storeReceipt()
}
