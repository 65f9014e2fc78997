package collector

import (
	"context"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/results/segment"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// A sweep lists the whole folder, so the pause after it grows with what it kept: to about
	// seven minutes for a day of a full-size cell's results.
	minSweepPause     = 10 * time.Second
	sweepPausePerKept = time.Millisecond
	sweepTimeout      = 10 * time.Minute
)

func (c *collector) sweepLoop() {
	for pause := minSweepPause; ctxtime.Sleep(c.ctx, pause); {
		kept, err := c.sweep()
		if err != nil {
			c.Logger.Debug("cannot sweep the store", "error", err)
		}
		pause = minSweepPause + time.Duration(kept)*sweepPausePerKept
	}
}

// sweep deletes the segments that the ledger calls garbage, and counts the others.
func (c *collector) sweep() (kept int, err error) {
	ctx, cancel := context.WithTimeout(c.ctx, sweepTimeout)
	defer cancel()
	folder, _, err := c.folderAndClock()
	if err != nil {
		return 0, err
	}
	earlier := false
	err = c.store.List(ctx, c.folder(), func(names []string) error {
		if err := c.sweepMarks(ctx, names); err != nil {
			return err
		}
		found := &nodev1.Segments{}
		for _, name := range names {
			if id, ok := segment.ParseName(name); ok {
				found.Segments = append(found.Segments, id)
				earlier = earlier || id.Folder != folder
			}
		}
		if len(found.Segments) == 0 {
			return nil
		}
		garbage, err := c.garbage(ctx, found)
		if err != nil {
			return err
		}
		kept += len(found.Segments) - len(garbage.Segments)
		for _, id := range garbage.Segments {
			if err := c.store.Delete(ctx, c.folder(), segment.Name(id)); err != nil {
				return err
			}
		}
		return nil
	})
	if earlier {
		c.sweptEarlier.Store(true)
	}
	return kept, err
}

// garbage returns those of the segments that may be deleted. It first stores the notes that say they have expired, or a ledger
// that went on from an old disk would wait for them.
func (c *collector) garbage(ctx context.Context, segments *nodev1.Segments) (*nodev1.Segments, error) {
	garbage, err := ledgerclient.Call(ctx, c.ledger, nodev1.LedgerClient.Garbage, segments)
	if len(garbage.GetSegments()) == 0 {
		return garbage, err
	}
	notes, err := ledgerclient.Call(ctx, c.ledger, nodev1.LedgerClient.DueNotes, &apiv1.Empty{})
	if err != nil {
		return nil, err
	}
	if len(notes.LatestDropped) > 0 {
		c.putNotes(ctx, notes) // a store that is full takes them only once the garbage has gone
	}
	return garbage, nil
}

// sweepMarks deletes the marks and the pieces of segments that are garbage, whether or not those are still there.
func (c *collector) sweepMarks(ctx context.Context, names []string) error {
	owners, byStem := &nodev1.Segments{}, map[string][]string{}
	for _, name := range names {
		if id, ok := ownerOf(name); ok {
			owners.Segments, byStem[stemOf(name)] = append(owners.Segments, id), append(byStem[stemOf(name)], name)
		}
	}
	if len(byStem) == 0 {
		return nil
	}
	garbage, err := c.garbage(ctx, owners)
	for _, id := range garbage.GetSegments() {
		stem := stemOf(segment.Name(id))
		for _, name := range byStem[stem] {
			if err := c.store.Delete(ctx, c.folder(), name); err != nil {
				return err
			}
		}
		delete(byStem, stem)
	}
	return err
}
