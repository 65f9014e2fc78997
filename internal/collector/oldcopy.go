package collector

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/results/segment"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// An old copy of the store has the cell's ID. So the ledger names one recent object in each folder, and a folder that lacks its
// object counts as down, until an operator gives up what it lacks. For results that is the mark of the latest segment.
// For images it is a stamp, which a collector writes after each change to a snapshot or a tag.

const (
	// stampPatience is how long such a change waits for its stamp. The stamp then follows by itself, so images need no ledger.
	stampPatience, stampAgainAfter = 2 * time.Second, time.Second
	// A stamp is deleted once it has been outdated for stampKeptFor, by when every collector has heard of a later one.
	stampKeptFor, sweepStampsEvery = 10 * time.Minute, 10 * time.Minute
)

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
	stamp := c.storeProof().GetImageStamp()
	if stamp == 0 {
		return nil
	}
	err := c.checkHas(ctx, imagesFolder, c.stampName(stamp))
	if errors.Is(err, errOldCopy) && c.store.isGivenUp(ctx) {
		return c.putStamp(ctx, stamp) // so that the folder still passes once the ID has text again
	}
	return err
}

func stampPrefix(cell int) string { return fmt.Sprintf("stamp-%d-", cell) }

func stampOfCell(cell int, stamp uint64) string {
	return fmt.Sprintf("%s%016x", stampPrefix(cell), stamp)
}

func (c *collector) stampName(stamp uint64) string { return stampOfCell(c.Cell, stamp) }

func (c *collector) putStamp(ctx context.Context, stamp uint64) error {
	return c.store.putInNewFolder(ctx, imagesFolder, c.stampName(stamp), []byte("\n"))
}

func (c *collector) StampImages(ctx context.Context, _ *apiv1.Empty) (*apiv1.Empty, error) {
	c.awaitStamp(ctx)
	return &apiv1.Empty{}, nil
}

// awaitStamp is called after a change to the folder of images. Changes that come together share a stamp.
func (c *collector) awaitStamp(ctx context.Context) {
	c.mu.Lock()
	if c.stamped == nil {
		c.stamped = make(chan struct{})
		go c.stamp()
	}
	stamped := c.stamped
	c.mu.Unlock()
	select {
	case <-stamped:
	case <-ctx.Done():
	case <-time.After(stampPatience):
	}
}

func (c *collector) stamp() {
	c.stamping.Lock()
	defer c.stamping.Unlock()
	c.mu.Lock()
	defer close(c.stamped)
	c.stamped = nil
	c.mu.Unlock()
	for c.tryToStamp() != nil && ctxtime.Sleep(c.ctx, stampAgainAfter) {
	}
}

// tryToStamp names its stamp after the time, so that stamps sort by age.
func (c *collector) tryToStamp() error {
	ctx, cancel := context.WithTimeout(c.ctx, putTimeout)
	defer cancel()
	stamp := max(uint64(time.Now().UnixMicro()), c.storeProof().GetImageStamp()+1)
	if err := c.putStamp(ctx, stamp); err != nil {
		return err
	}
	if err := c.checkImagesCurrent(ctx); err != nil {
		return err
	}
	// The right store would never pass again if this stamp had gone to another.
	if err := c.checkHas(ctx, imagesFolder, c.stampName(stamp)); err != nil {
		return err
	}
	_, err := c.sendCommit(ctx, &nodev1.CommitRequest{ImageStamp: stamp})
	return err
}

// recallStamp tells a ledger that knows no stamp, as one does in a new life, of the latest in the store.
func (c *collector) recallStamp(life uint64) {
	for c.server.Life.Load() == life && c.storeProof().GetImageStamp() == 0 && c.tryToRecallStamp() != nil && ctxtime.Sleep(c.ctx, stampAgainAfter) {
	}
}

func (c *collector) tryToRecallStamp() error {
	if err := c.ready(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(c.ctx, putTimeout)
	defer cancel()
	found, err := c.store.Find(ctx, imagesFolder, stampPrefix(c.Cell))
	var latest uint64
	for _, name := range found {
		if stamp, err := strconv.ParseUint(strings.TrimPrefix(name, stampPrefix(c.Cell)), 16, 64); err == nil {
			latest = max(latest, stamp)
		}
	}
	if err := cmp.Or(err, c.store.check(ctx)); err != nil || latest == 0 {
		return err
	}
	_, err = c.sendCommit(ctx, &nodev1.CommitRequest{ImageStamp: latest})
	return err
}

func (c *collector) sweepStampsLoop() {
	for ctxtime.Sleep(c.ctx, sweepStampsEvery) {
		c.sweepStamps()
	}
}

// sweepStamps ignores failures, since the next sweep makes up for them.
func (c *collector) sweepStamps() {
	ctx, cancel := context.WithTimeout(c.ctx, sweepTimeout)
	defer cancel()
	limit := c.stampName(min(c.storeProof().GetImageStamp(), uint64(time.Now().Add(-stampKeptFor).UnixMicro())))
	found, _ := c.store.Find(ctx, imagesFolder, stampPrefix(c.Cell))
	found = slices.DeleteFunc(found, func(name string) bool { return name > limit })
	slices.Sort(found)
	for _, name := range found[:max(len(found)-1, 0)] { // the last may have been the latest until a moment ago
		_ = c.store.Delete(ctx, imagesFolder, name)
	}
}
