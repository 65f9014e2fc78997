package collector

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
)

// A cell may be rebuilt while its ledger's disks are only missing. If those come back, they must not go on as if nothing had
// happened since. So each founding that serves is marked in the store, and its ledger is told of all the marks.

const (
	// foundingPrefix and a founding ID name an object, whose content does not matter.
	foundingPrefix = "founding-"
	foundingText   = "The name of this object says that a set of ledger disks has served this cell. Never delete it.\n"
)

func (c *collector) storedFoundings() (foundings []uint64, listedUnder uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.foundings, c.listedUnder
}

func (c *collector) foundingsLoop() {
	for ctxtime.Sleep(c.ctx, announceSooner) {
		c.mu.Lock()
		founding := c.latest.GetFounding()
		due := founding != 0 && founding != c.listedUnder && c.storeErr == nil
		c.mu.Unlock()
		if !due {
			continue
		}
		foundings, err := c.markFounding(founding)
		if err != nil {
			ctxtime.Sleep(c.ctx, searchAgainAfter)
			continue
		}
		c.mu.Lock()
		c.foundings, c.listedUnder = foundings, founding
		c.mu.Unlock()
	}
}

// markFounding returns every founding that is marked, which then includes this one.
func (c *collector) markFounding(founding uint64) ([]uint64, error) {
	ctx, cancel := context.WithTimeout(c.ctx, putTimeout)
	defer cancel()
	if err := c.store.check(ctx); err != nil {
		return nil, err
	}
	names, err := c.store.Find(ctx, c.folder(), foundingPrefix)
	if err != nil {
		return nil, err
	}
	foundings, marked := []uint64{founding}, false
	for _, name := range names {
		other, err := strconv.ParseUint(strings.TrimPrefix(name, foundingPrefix), 16, 64)
		if other == founding {
			marked = true
		} else if err == nil {
			foundings = append(foundings, other)
		}
	}
	if marked {
		return foundings, c.store.check(ctx)
	}
	return foundings, c.store.Put(ctx, c.folder(), fmt.Sprintf("%s%016x", foundingPrefix, founding), []byte(foundingText))
}
