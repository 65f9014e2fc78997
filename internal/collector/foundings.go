package collector

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"time"

	"github.com/swarmbox/swarmbox/internal/store"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A cell may be rebuilt while its ledger's disks are only missing. If those come back, they must not go on as if nothing had
// happened since. So each founding that serves is marked in the store, and its ledger is told of all the marks.

const (
	// foundingPrefix and a founding ID name an object. It has foundingText, and then a foundingDate unless an earlier version wrote it.
	foundingPrefix   = "founding-"
	foundingText     = "The name of this object says that a set of ledger disks has served this cell. Never delete it.\n"
	maxFoundingBytes = 64 << 10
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
	var others []uint64
	for _, name := range names {
		other, err := strconv.ParseUint(strings.TrimPrefix(name, foundingPrefix), 16, 64)
		if err == nil && other != founding {
			others = append(others, other)
		}
	}
	if !slices.Contains(names, foundingName(founding)) {
		date, _ := json.Marshal(foundingDate{time.Now(), others}) // it cannot fail
		err = c.store.Put(ctx, c.folder(), foundingName(founding), append([]byte(foundingText), date...))
	} else if err = c.store.check(ctx); err == nil && len(others) > 0 {
		others, err = c.withoutCopiedIn(ctx, founding, others)
	}
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.foundings, c.listedUnder = append([]uint64{founding}, others...), founding
	return nil
}

func foundingName(founding uint64) string { return fmt.Sprintf("%s%016x", foundingPrefix, founding) }

// A foundingDate says when a mark was written, and which others the store had then.
type foundingDate struct {
	At    time.Time
	After []uint64
}

// withoutCopiedIn leaves out the marks that were written earlier and in another store, as when a backup is put back into a
// rebuilt cell's new store. The ledger would take each for a later life's.
func (c *collector) withoutCopiedIn(ctx context.Context, founding uint64, others []uint64) (kept []uint64, _ error) {
	own, err := c.readFounding(ctx, founding)
	if own == nil {
		return others, err
	}
	for _, other := range others {
		var date *foundingDate
		if !slices.Contains(own.After, other) {
			if date, err = c.readFounding(ctx, other); err != nil {
				return nil, err
			}
		}
		if date == nil || slices.Contains(date.After, founding) || !date.At.Before(own.At) {
			kept = append(kept, other)
		}
	}
	return kept, nil
}

// readFounding returns nil for a mark that is damaged. An earlier version's is older than all that have dates.
func (c *collector) readFounding(ctx context.Context, founding uint64) (*foundingDate, error) {
	data, err := c.get(ctx, foundingName(founding), 0, make([]byte, maxFoundingBytes))
	if err != nil && !store.MayBeDamage(err) {
		return nil, err
	}
	var date foundingDate
	if encoded, ok := bytes.CutPrefix(data, []byte(foundingText)); !ok || len(encoded) > 0 && json.Unmarshal(encoded, &date) != nil {
		return nil, nil
	}
	return &date, nil
}
