package collector

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/results/segment"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// An old copy of the store has the cell's ID. So the ledger names one recent object in each folder, and a folder that lacks its
// object counts as down, until an operator gives up what it lacks. For results that is the mark of the latest segment.
// For images it is a stamp, which a collector writes after each change to a snapshot or a tag (stamps.go).

var errOldCopy = errors.New("the store may be an old copy of the cell's")

func (c *collector) storeProof() *nodev1.StoreProof {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.proof
}

// laterProof merges two proofs of one life. Either may be nil.
func laterProof(a, b *nodev1.StoreProof) *nodev1.StoreProof {
	if a == nil || b == nil {
		return cmp.Or(a, b)
	}
	if a.SegmentVersion > b.SegmentVersion {
		a, b = b, a
	}
	return &nodev1.StoreProof{Segment: b.Segment, SegmentVersion: b.SegmentVersion, ImageStamp: max(a.ImageStamp, b.ImageStamp)}
}

func (c *collector) hearProof(commit *nodev1.CommitResponse) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if commit.GetLife() == c.latest.GetLife() {
		c.proof = laterProof(c.proof, commit.GetStoreProof())
	}
}

// checkHas goes by an object's name, so that one which is empty or damaged does not stop the cell.
func (c *collector) checkHas(ctx context.Context, folder, name string) error {
	reading, cancel := context.WithTimeout(ctx, listIDsAfter)
	defer cancel()
	if c.store.Store.Get(reading, folder, name, 0, make([]byte, 1)) == nil {
		return nil
	}
	found, err := c.store.Find(ctx, folder, name)
	if err != nil || slices.Contains(found, name) {
		return err
	}
	if err := c.store.check(ctx); err != nil {
		return err
	}
	return fmt.Errorf("%w, since it lacks %s/%s. Bring the right store back, or to give up all that this one lacks, empty the object %s/%s",
		errOldCopy, folder, name, c.folder(), idPrefix+c.cellID())
}

func (c *collector) checkResultsCurrent(ctx context.Context) error {
	latest := c.storeProof().GetSegment()
	if latest == nil {
		return nil
	}
	err := c.checkHas(ctx, c.folder(), markOf(segment.Name(latest)))
	if errors.Is(err, errOldCopy) && latest.Notes { // those that 0.4.0 wrote have no mark
		err = c.checkHas(ctx, c.folder(), segment.Name(latest))
	}
	if !errors.Is(err, errOldCopy) {
		return err
	}
	if c.store.isGivenUp(ctx) {
		return nil
	}
	// It may just have expired. A ledger that does not answer leaves the doubt.
	swept, _ := ledgerclient.Call(ctx, c.ledger, nodev1.LedgerClient.Garbage, &nodev1.Segments{Segments: []*nodev1.Segment{latest}})
	if len(swept.GetSegments()) > 0 {
		return nil
	}
	return err
}

func (c *collector) checkImagesCurrent(ctx context.Context) error {
	if c.ready() != nil { // an old copy may have this cell's latest stamp, and lack another cell's changes
		if err := c.checkResultsCurrent(ctx); err != nil {
			return err
		}
	}
	stamp := c.latestStamp()
	if stamp == 0 {
		return nil
	}
	err := c.checkHas(ctx, imagesFolder, c.stampName(stamp))
	if errors.Is(err, errOldCopy) && c.store.isGivenUp(ctx) {
		return c.putStamp(ctx, stamp) // so that the folder still passes once the ID has text again
	}
	return err
}

// checkImagesRight also checks that the store is the cell's. The latest stamp shows that too, since writeStamp read the cell's ID
// between writing it and reading it back. That takes one read in place of two, and of an object that keeps changing.
func (c *collector) checkImagesRight(ctx context.Context) error {
	if c.latestStamp() != 0 && c.ready() == nil {
		return c.checkImagesCurrent(ctx)
	}
	return c.checkIDAndStamp(ctx)
}

func (c *collector) checkIDAndStamp(ctx context.Context) error {
	return together(func() error { return c.store.check(ctx) }, func() error { return c.checkImagesCurrent(ctx) })
}

// checkHasStamp is for one that a worker was given. Its collector may have been cut off or restarted before the ledger heard of it.
func (c *collector) checkHasStamp(ctx context.Context, stamp uint64) error {
	if stamp <= c.latestStamp() && time.Since(time.UnixMicro(int64(stamp))) > stampKeptFor/2 { // so it may have been swept
		return nil
	}
	if err := c.checkHas(ctx, imagesFolder, c.stampName(stamp)); !errors.Is(err, errOldCopy) || !c.store.isGivenUp(ctx) {
		return err
	}
	return nil
}
