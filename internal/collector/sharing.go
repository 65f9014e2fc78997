package collector

import (
	"cmp"
	"context"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// Another cell shares this store if its ID is here, unless it has moved to a copy and left its folder behind. Nothing shows that once
// the cell is down. So while it is up, collectors look for its latest stamp, and mark its folder for as long as that is missing.
const (
	movedName = "moved"
	movedText = "This cell has gone on in another store, so other cells do not answer for it from this one.\n"
	// followEvery is how often a collector asks one other cell. It looks for a stamp again after lookAgainAfter, since the store can change too.
	followEvery, lookAgainAfter = time.Second, 10 * time.Second
)

// checkSharesStore gives not_found if the cell has another store.
func (c *collector) checkSharesStore(ctx context.Context, cell uint32) error {
	ids, err := findCellIDs(ctx, c.store.Store, folderOf(int(cell)))
	moved := len(ids) == 0
	if err == nil && moved {
		err = c.store.check(ctx)
	} else if err == nil {
		moved, err = c.hasText(ctx, folderOf(int(cell)), movedName)
	}
	switch {
	case err != nil:
		return c.unavailable(err)
	case moved:
		return sandbox.NotFound("cell %d has another store, and no collector of its own answers", cell)
	}
	return nil
}

func (c *collector) hasText(ctx context.Context, folder, name string) (bool, error) {
	err := c.store.Store.Get(ctx, folder, name, 0, make([]byte, 1))
	if isShort(err) {
		return false, nil
	}
	return err == nil, err
}

func (c *collector) followOtherCellsLoop() {
	followed, followedAt := map[int]uint64{}, map[int]time.Time{}
	for cell := c.Cell; ctxtime.Sleep(c.ctx, followEvery); {
		cells := c.cells.Cells()
		if cell = (cell + 1) % len(cells); cell == c.Cell {
			cell = (cell + 1) % len(cells)
		}
		if cell == c.Cell {
			continue
		}
		ctx, cancel := context.WithTimeout(c.ctx, announceTimeout)
		replica, _ := ledgerclient.Call(ctx, cells[cell], nodev1.LedgerClient.Identify, &apiv1.Empty{})
		cancel()
		stamp := replica.GetImageStamp()
		if stamp == 0 || replica.WhyNotReady != "" { // one that is cut off may have a stamp from before the move
			continue
		}
		if (stamp != followed[cell] || time.Since(followedAt[cell]) > lookAgainAfter) && c.followStamp(cell, stamp) == nil {
			followed[cell], followedAt[cell] = stamp, time.Now()
		}
	}
}

func (c *collector) followStamp(cell int, stamp uint64) error {
	ctx, cancel := context.WithTimeout(c.ctx, putTimeout)
	defer cancel()
	isHere, err := c.hasText(ctx, imagesFolder, stampOfCell(cell, stamp))
	if err != nil {
		return err
	}
	switch isMarked, err := c.hasText(ctx, folderOf(cell), movedName); {
	case err != nil || isHere != isMarked:
		return err
	case isHere:
		return c.store.Delete(ctx, folderOf(cell), movedName)
	}
	if ids, err := findCellIDs(ctx, c.store.Store, folderOf(cell)); len(ids) == 0 {
		return cmp.Or(err, c.store.check(ctx))
	}
	return c.store.Put(ctx, folderOf(cell), movedName, []byte(movedText))
}
