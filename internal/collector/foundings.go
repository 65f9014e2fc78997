package collector

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
	"time"
)

// A cell may be rebuilt while its ledger's disks are only missing. If those come back, they must not go on as if nothing had
// happened since. So each founding that serves is marked in the store, and its ledger is told of all the marks.

const (
	// foundingPrefix and a founding ID name an object, whose content does not matter.
	foundingPrefix = "founding-"
	foundingText   = "The name of this object says that a set of ledger disks has served this cell. Never delete it.\n"
	// The marks are listed again after the ledger has been silent this long, since the cell may have been rebuilt meanwhile.
	relistAfter = 10 * time.Second
)

func (c *collector) storedFoundings() (foundings []uint64, listedUnder uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.foundings, c.listedUnder
}

// foundingMark is what stands for a ledger in the store. One that goes on after a rollback or a loss counts as a new founding.
func foundingMark(ledger *nodev1.AnnounceResponse) uint64 {
	return cmp.Or(ledger.GetStoreMark(), ledger.GetFounding())
}

// isMarked reports whether markFounding has been done for the ledger that was last heard. The caller holds mu.
func (c *collector) isMarked() bool { return c.listedUnder == foundingMark(c.latest) }

// markFounding is for a store that has just been found to be the cell's.
func (c *collector) markFounding(ctx context.Context) error {
	c.mu.Lock()
	founding, done := foundingMark(c.latest), c.isMarked()
	c.mu.Unlock()
	if done || founding == 0 {
		return nil
	}
	names, err := c.store.Find(ctx, c.folder(), foundingPrefix)
	if err != nil {
		return err
	}
	foundings, own := []uint64{founding}, fmt.Sprintf("%s%016x", foundingPrefix, founding)
	for _, name := range names {
		other, err := strconv.ParseUint(strings.TrimPrefix(name, foundingPrefix), 16, 64)
		if err == nil && other != founding {
			foundings = append(foundings, other)
		}
	}
	if slices.Contains(names, own) {
		err = c.store.check(ctx)
	} else {
		err = c.store.Put(ctx, c.folder(), own, []byte(foundingText))
	}
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.foundings, c.listedUnder = foundings, founding
	return nil
}
