package collector

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// stampPatience is how long a change waits for the ledger to have its stamp. The stamp then follows by itself, so images need no ledger.
	stampPatience, stampAgainAfter = 2 * time.Second, time.Second
	// A stamp is deleted once it has been outdated for stampKeptFor, by when every collector has heard of a later one.
	stampKeptFor, sweepStampsEvery = 10 * time.Minute, 10 * time.Minute
	stampText                      = "\n"
)

func stampPrefix(cell int) string { return fmt.Sprintf("stamp-%d-", cell) }

func stampOfCell(cell int, stamp uint64) string {
	return fmt.Sprintf("%s%016x", stampPrefix(cell), stamp)
}

func (c *collector) stampName(stamp uint64) string { return stampOfCell(c.Cell, stamp) }

func (c *collector) putStamp(ctx context.Context, stamp uint64) error {
	return c.store.putInNewFolder(ctx, imagesFolder, c.stampName(stamp), []byte(stampText), c.store.check)
}

func (c *collector) StampImages(ctx context.Context, _ *apiv1.Empty) (*apiv1.Empty, error) {
	c.awaitStamp(ctx)
	return &apiv1.Empty{}, nil
}

// latestStamp counts this collector's own, which the ledger may not know yet.
func (c *collector) latestStamp() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return max(c.proof.GetImageStamp(), c.ownStamp)
}

// A stamping is one try to write a stamp. Changes that come together share it.
type stamping struct {
	tried, committed chan struct{}
	// Once it has been tried.
	stamp uint64
	err   error
}

// nextStamping returns one that has yet to begin.
func (c *collector) nextStamping() *stamping {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.dueStamping == nil {
		c.dueStamping = &stamping{tried: make(chan struct{}), committed: make(chan struct{})}
		go c.stamp(c.dueStamping)
	}
	return c.dueStamping
}

func (s *stamping) awaitCommit(ctx context.Context, patience time.Duration) {
	select {
	case <-s.committed:
	case <-ctx.Done():
	case <-time.After(patience):
	}
}

// awaitStamp is called after a change to the folder of images.
func (c *collector) awaitStamp(ctx context.Context) { c.nextStamping().awaitCommit(ctx, stampPatience) }

// awaitWrittenStamp is awaitStamp, but fails unless the store has the stamp.
func (c *collector) awaitWrittenStamp(ctx context.Context) (uint64, error) {
	s, began := c.nextStamping(), time.Now()
	select {
	case <-s.tried:
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	if s.err == nil {
		s.awaitCommit(ctx, stampPatience-time.Since(began))
	}
	return s.stamp, s.err
}

func (c *collector) stamp(s *stamping) {
	c.stamping.Lock()
	defer c.stamping.Unlock()
	c.mu.Lock()
	c.dueStamping = nil
	c.mu.Unlock()
	s.stamp, s.err = c.writeStamp()
	close(s.tried)
	if s.err == nil {
		go c.commitStamp(s)
		s.awaitCommit(c.ctx, stampPatience)
	} else if ctxtime.Sleep(c.ctx, stampAgainAfter) {
		c.nextStamping()
	}
}

// writeStamp names its stamp after the time, so that stamps sort by age.
func (c *collector) writeStamp() (uint64, error) {
	ctx, cancel := context.WithTimeout(c.ctx, putTimeout)
	defer cancel()
	stamp := max(uint64(time.Now().UnixMicro()), c.latestStamp()+1)
	if err := c.store.putInNewFolder(ctx, imagesFolder, c.stampName(stamp), []byte(stampText), c.checkIDAndStamp); err != nil {
		return 0, err
	}
	// The right store would never pass again if this stamp had gone to another.
	if err := c.checkHas(ctx, imagesFolder, c.stampName(stamp)); err != nil {
		return 0, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ownStamp = stamp
	return stamp, nil
}

// commitStamp goes on until a later stamp takes over. It writes no new one, since the store may be an old copy by then.
func (c *collector) commitStamp(s *stamping) {
	for {
		ctx, cancel := context.WithTimeout(c.ctx, commitTimeout)
		_, err := c.sendCommit(ctx, &nodev1.CommitRequest{ImageStamp: s.stamp})
		cancel()
		if err == nil {
			close(s.committed)
			return
		}
		if !ctxtime.Sleep(c.ctx, stampAgainAfter) || c.latestStamp() != s.stamp {
			return
		}
	}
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
