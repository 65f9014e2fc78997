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
	// storeReceiptEvery applies while segments are being committed. It is longer than announceEvery, so the receipt covers them.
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

	storing sync.Mutex
	// nextIncarnation is the cell's, as of the last receipt that a commit had stored.
	nextIncarnation atomic.Uint32
}

// storeReceiptOf returns once the store has a receipt that follows every join before a commit. A backup that lacks the commit then
// either lacks that receipt's entry, or has a live worker to wait for.
func (c *collector) storeReceiptOf(commit *nodev1.CommitResponse) error {
	k := &c.receiptKeeper
	if len(commit.Receipt) == 0 || k.nextIncarnation.Load() == commit.NextIncarnation {
		return nil
	}
	k.storing.Lock()
	defer k.storing.Unlock()
	if k.nextIncarnation.Load() == commit.NextIncarnation {
		return nil
	}
	if _, isRead := c.receipts(time.Time{}); !isRead {
		_ = c.loadReceipt() // one that cannot be read proves nothing, and is better replaced
	}
	// One object that keeps failing must not hold up every result. So a failure costs one try, and is then left to receiptLoop.
	defer k.nextIncarnation.Store(commit.NextIncarnation)
	if err := c.putSmall(receiptName, commit.Receipt); err != nil {
		c.hasCommitted.Store(true)
		c.committed.Store(true)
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

// receiptLoop replaces the store's receipt, once that has been read.
func (c *collector) receiptLoop() {
	due := false
	for ctxtime.Sleep(c.ctx, storeReceiptEvery) {
		committed := c.committed.Swap(false)
		receipts, isRead := c.receipts(time.Time{})
		if (due || committed) && isRead && len(receipts[0]) > 0 && c.ready() == nil {
			due = c.putSmall(receiptName, receipts[0]) != nil
		}
		due = due || committed // the next receipt is sure to cover the last of them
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
