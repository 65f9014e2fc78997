package collector

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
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
	// The ballast keeps room in a full store for the note that lets expired segments be deleted.
	ballastName, ballastBytes = "ballast", 128 << 10
)

var errLedger = errors.New("asking the ledger")

func (c *collector) sweepLoop() {
	for pause := minSweepPause; ctxtime.Sleep(c.ctx, pause); {
		kept, err := c.sweep()
		if err != nil && c.ctx.Err() == nil && !errors.Is(err, errLedger) && c.storeAnswers(c.ctx) {
			c.Logger.Error("cannot sweep the store, so it will grow", "error", err)
		} else if err != nil {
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
		return 0, fmt.Errorf("%w: %w", errLedger, err)
	}
	earlier, hasBallast := false, false
	var unnoted error // which stops the deletion of segments, but not of what may make room for their note
	err = c.store.List(ctx, c.folder(), func(names []string) error {
		hasBallast = hasBallast || slices.Contains(names, ballastName)
		found, byStem := &nodev1.Segments{}, map[string][]string{}
		for _, name := range names {
			id, isSegment := segment.ParseName(name)
			if isSegment {
				earlier = earlier || id.Folder != folder
				kept++
			} else if id, _ = ownerOf(name); id == nil {
				continue
			}
			if byStem[stemOf(name)] == nil {
				found.Segments = append(found.Segments, id)
			}
			byStem[stemOf(name)] = append(byStem[stemOf(name)], name)
		}
		if len(found.Segments) == 0 {
			return nil
		}
		garbage, err := ledgerclient.Call(ctx, c.ledger, nodev1.LedgerClient.Garbage, found)
		if err != nil {
			return fmt.Errorf("%w: %w", errLedger, err)
		}
		if len(garbage.Segments) > 0 && unnoted == nil {
			unnoted = c.noteExpiry(ctx)
		}
		for _, id := range garbage.Segments {
			// The mark goes first, or for a moment the store would seem to have lost the rest.
			for _, name := range slices.Backward(slices.Sorted(slices.Values(byStem[stemOf(segment.Name(id))]))) {
				id, isSegment := segment.ParseName(name)
				if unnoted != nil && !(isSegment && id.Notes) {
					continue
				}
				if err := c.store.Delete(ctx, c.folder(), name); err != nil {
					return fmt.Errorf("deleting %s: %w", name, err)
				}
				if isSegment {
					kept--
				}
			}
		}
		return nil
	})
	if err == nil && unnoted == nil && !hasBallast && c.ready() == nil {
		ballast := make([]byte, ballastBytes)
		rand.Read(ballast) // or a store that compresses would keep no room
		err = c.store.Put(ctx, c.folder(), ballastName, ballast)
	}
	if earlier {
		c.sweptEarlier.Store(true)
	}
	return kept, cmp.Or(err, unnoted)
}

// noteExpiry returns nil once the store's notes say how far segments have expired. If any were deleted before that, a ledger
// that went on from an old disk would wait for them.
func (c *collector) noteExpiry(ctx context.Context) error {
	due, err := ledgerclient.Call(ctx, c.ledger, nodev1.LedgerClient.DueNotes, &apiv1.Empty{})
	if err != nil {
		return fmt.Errorf("%w: %w", errLedger, err)
	}
	if len(due.LatestDropped) == 0 {
		return nil
	}
	notes := &nodev1.Notes{LatestDropped: due.LatestDropped}
	stored, err := c.putNotes(ctx, notes)
	if !stored && c.store.Delete(ctx, c.folder(), ballastName) == nil {
		stored, err = c.putNotes(ctx, notes)
	}
	if !stored {
		return fmt.Errorf("expired results are kept until the store has taken a note of that; if it is full, make a little room: %w",
			cmp.Or(err, errLedger))
	}
	return nil
}
