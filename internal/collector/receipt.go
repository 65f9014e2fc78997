package collector

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A ledger that has been restored from a backup would call its later segments garbage. Its workers' receipts show it the rollback,
// but they may all be new. So collectors show receipts too, and keep one in the store.

const (
	receiptName     = "receipt"
	maxReceiptBytes = 256
	// storeReceiptEvery applies while the store's is behind. It is longer than announceEvery, so the receipt covers the commits.
	storeReceiptEvery = 3 * time.Second
)

// receipts also reports whether the store's was read after a time at which a replica may have been restored. Another collector
// may have stored a later one by then.
func (c *collector) receipts(restartedBy time.Time) (all [][]byte, storedIsRead bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return [][]byte{c.receipt, c.storedReceipt}, c.receiptReadAt.After(restartedBy)
}

// A receiptKeeper has what keeps the store's receipt up to date.
type receiptKeeper struct {
	readAgain chan struct{}
	// behind says that the store's receipt may not cover a commit, and failing that the last try to store one failed.
	behind, failing atomic.Bool

	storing sync.Mutex
	turns   atomic.Uint64 // how many have begun under storing
	err     error         // of the last
	stored  *nodev1.CommitResponse
}

// hearReceipt keeps the answer to the latest commit, in whatever order answers come.
func (c *collector) hearReceipt(commit *nodev1.CommitResponse) {
	c.mu.Lock()
	defer c.mu.Unlock()
	last := c.lastCommit
	isEarlier := commit.GetLife() == last.GetLife() && commit.GetStoreProof().GetSegmentVersion() < last.GetStoreProof().GetSegmentVersion()
	if len(commit.GetReceipt()) > 0 && !commit.TooOld && !isEarlier {
		c.lastCommit = commit
	}
}

// storeReceipt returns once the store's receipt covers this collector's commits so far, so that it shows up any backup that
// lacks one. Callers that wait together share a write.
func (c *collector) storeReceipt() error {
	k := &c.receiptKeeper
	turns := k.turns.Load()
	k.storing.Lock()
	defer k.storing.Unlock()
	if k.turns.Load() > turns { // one has begun and ended since this caller's commit
		return k.err
	}
	k.turns.Add(1)
	k.err = c.storeLastReceipt()
	return k.err
}

func (c *collector) storeLastReceipt() error {
	k := &c.receiptKeeper
	c.mu.Lock()
	commit := c.lastCommit
	c.mu.Unlock()
	if commit == k.stored {
		return nil
	}
	k.stored = commit
	// One object that keeps failing must not hold up every result. So a failure costs one try, and is then left to receiptLoop.
	if k.failing.Load() {
		k.behind.Store(true)
		return nil
	}
	if _, isRead := c.receipts(time.Time{}); !isRead {
		_ = c.loadReceipt() // one that cannot be read proves nothing, and is better replaced
	}
	if err := c.putSmall(receiptName, commit.Receipt); err != nil {
		c.hasCommitted.Store(true)
		k.failing.Store(true)
		k.behind.Store(true)
		return fmt.Errorf("storing the ledger's receipt: %w", err)
	}
	return nil
}

// readReceiptLoop reads the store's receipt at first, and whenever a replica is back. A missing or torn one only proves less.
func (c *collector) readReceiptLoop() {
	for c.ctx.Err() == nil {
		switch err := c.ready(); {
		case err != nil && !errors.Is(err, errOldCopy) && !errors.Is(err, syscall.ENOSPC): // those can be read, and the ledger waits
			ctxtime.Sleep(c.ctx, announceSooner)
		case c.loadReceipt() != nil:
			ctxtime.Sleep(c.ctx, storeReceiptEvery)
		default:
			select {
			case <-c.receiptKeeper.readAgain:
			case <-c.ctx.Done():
			}
		}
	}
}

// receiptLoop makes up for a write that failed, or a commit whose answer was lost.
func (c *collector) receiptLoop() {
	k, due := &c.receiptKeeper, false
	for ctxtime.Sleep(c.ctx, storeReceiptEvery) {
		behind := k.behind.Swap(false)
		receipts, isRead := c.receipts(time.Time{})
		if (due || behind) && isRead && len(receipts[0]) > 0 && c.ready() == nil {
			due = c.putSmall(receiptName, receipts[0]) != nil
			k.failing.Store(due)
		}
		due = due || behind // the next receipt is sure to cover the last commit
	}
}

func (c *collector) loadReceipt() error {
	ctx, cancel := context.WithTimeout(c.ctx, putTimeout)
	defer cancel()
	began := time.Now()
	stored, err := c.get(ctx, receiptName, 0, make([]byte, maxReceiptBytes))
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.storedReceipt, c.receiptReadAt = stored, began
	return nil
}
