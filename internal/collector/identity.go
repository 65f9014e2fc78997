package collector

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/store"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A ledger that has no cell ID takes one from the store. Its collectors tell it which are there, and draw one only for `swarmbox init`.

const (
	// idPrefix and a cell ID name an object, whose content does not matter.
	idPrefix = "id-"
	idText   = "The name of this object says which cell the store belongs to. Never delete it.\n"
	// searchAgainAfter paces the search while the ledger waits, as for an operator's consent.
	searchAgainAfter = time.Second
)

// A search is for the cell IDs in the store.
type search struct {
	founding uint64 // of the ledger that asks, or zero if none does
	found    []string
	served   bool // the store has some ledger's mark
	err      error
	doneAt   time.Time
}

// cellID is empty until the ledger has given one.
func (c *collector) cellID() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.latest.GetCellId()
}

// whyNoCellID is called with mu held.
func (c *collector) whyNoCellID() error {
	if c.search.err != nil {
		return fmt.Errorf("the store is down: %w", c.search.err)
	}
	return errNoLedger
}

func (c *collector) reportSearch(req *nodev1.AnnounceRequest) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.search; !s.doneAt.IsZero() && s.err == nil {
		req.StoredCellIds, req.StoreSearched, req.StoreHasServed, req.FormerCellId = s.found, true, s.served, c.formerID
	}
}

// otherCellID returns an ID of another founding, if the store has one in place of the cell's. The ledger may have been founded
// from another collector's store, which was empty only because it was missing.
func (c *collector) otherCellID() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	foreign, _ := errors.AsType[foreignStore](c.storeErr)
	for _, id := range foreign.found {
		if !nodev1.DrawnUnder(id, c.latest.GetFounding()) {
			return id
		}
	}
	return ""
}

// beginSearch is for a replica that has no cell ID. The caller holds mu.
func (c *collector) beginSearch(resp *nodev1.AnnounceResponse) {
	founding := resp.Founding
	if founding == c.latest.GetFounding() && time.Since(c.heardIDAt) < searchAgainAfter {
		return // it is only behind the others
	}
	c.formerID, c.latest = cmp.Or(c.latest.GetCellId(), c.formerID), nil
	if resp.DrawCellId {
		c.drawUnder = founding
	}
	if founding != c.search.founding {
		c.search = search{founding: founding}
	}
}

func (c *collector) searchLoop() {
	var warnedAt time.Time
	for range ctxtime.Ticks(c.ctx, announceSooner/2) {
		c.mu.Lock()
		due, draw := c.search, c.drawUnder == c.search.founding
		c.mu.Unlock()
		drawsNow := draw && len(due.found) == 0 && due.err == nil
		if due.founding == 0 || time.Since(due.doneAt) < searchAgainAfter && !drawsNow {
			continue
		}
		due.found, due.served, due.err = c.findOrDraw(due.founding, draw)
		due.doneAt = time.Now()
		if due.err != nil && c.ctx.Err() == nil && time.Since(warnedAt) > warnEvery {
			warnedAt = time.Now()
			c.Logger.Error("the store is down, and the cell cannot start without it", "error", due.err)
		}
		c.mu.Lock()
		if c.search.founding == due.founding {
			c.search = due
		}
		c.mu.Unlock()
	}
}

// findOrDraw returns the cell IDs in the store, and whether a ledger has served from it. It is the only code that makes the cell's folder.
func (c *collector) findOrDraw(founding uint64, draw bool) (ids []string, served bool, err error) {
	ctx, cancel := context.WithTimeout(c.ctx, putTimeout)
	defer cancel()
	objects := c.store.Store
	ids, err = findCellIDs(ctx, objects, c.folder())
	if err != nil {
		return nil, false, err
	}
	// An empty object of this founding is one whose write has not finished, and may never.
	ids = slices.DeleteFunc(ids, func(id string) bool {
		return nodev1.DrawnUnder(id, founding) && isShort(objects.Get(ctx, c.folder(), idPrefix+id, 0, make([]byte, 1)))
	})
	if len(ids) > 0 {
		marks, err := objects.Find(ctx, c.folder(), foundingPrefix)
		return ids, len(marks) > 0, err
	}
	if !draw {
		return nil, false, nil
	}
	id := nodev1.NewCellID(founding, rand.Uint64())
	if err := objects.MakeFolder(ctx, c.folder()); err != nil {
		return nil, false, err
	}
	if err := objects.Put(ctx, c.folder(), idPrefix+id, []byte(idText)); err != nil {
		return nil, false, err
	}
	c.deleteSpareIDs() // another collector's may have been chosen meanwhile
	return []string{id}, false, nil
}

func findCellIDs(ctx context.Context, objects store.Store, folder string) (ids []string, err error) {
	names, err := objects.Find(ctx, folder, idPrefix)
	for _, name := range names {
		id := strings.TrimPrefix(name, idPrefix)
		if _, ok := nodev1.FoundingOf(id); ok {
			ids = append(ids, id)
		}
	}
	return ids, err
}

// deleteSpareIDs deletes the IDs that other collectors drew at the first start. One that is left only makes a rebuild ask which is right.
func (c *collector) deleteSpareIDs() {
	own := c.cellID()
	founding, ok := nodev1.FoundingOf(own)
	if !ok {
		return
	}
	ctx, cancel := context.WithTimeout(c.ctx, putTimeout)
	defer cancel()
	ids, _ := findCellIDs(ctx, c.store, c.folder())
	for _, id := range ids {
		if id != own && nodev1.DrawnUnder(id, founding) {
			_ = c.store.Delete(ctx, c.folder(), idPrefix+id)
		}
	}
}
