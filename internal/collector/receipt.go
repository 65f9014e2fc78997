package collector

import (
	"context"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
)

// A ledger that has been restored from a backup would call its later segments garbage. Its workers' receipts show it the rollback,
// but they may all be new. So collectors show receipts too, and keep one in the store.

const (
	receiptName     = "receipt"
	maxReceiptBytes = 256
	// storeReceiptEvery applies while segments are being committed. It is longer than announceEvery, so the receipt covers them.
	storeReceiptEvery = 3 * time.Second
)

func (c *collector) receipts() (all [][]byte, storedIsRead bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return [][]byte{c.receipt, c.storedReceipt}, c.storedReceiptRead
}

// receiptLoop reads the store's receipt before it replaces that. A missing or torn one only proves less.
func (c *collector) receiptLoop() {
	for c.ready() != nil || c.loadReceipt() != nil {
		if !ctxtime.Sleep(c.ctx, announceSooner) {
			return
		}
	}
	due := false
	for ctxtime.Sleep(c.ctx, storeReceiptEvery) {
		committed := c.committed.Swap(false)
		c.mu.Lock()
		receipt := c.receipt
		c.mu.Unlock()
		if (due || committed) && len(receipt) > 0 && c.ready() == nil {
			due = c.putSmall(receiptName, receipt) != nil
		}
		due = due || committed // the next receipt is sure to cover the last of them
	}
}

func (c *collector) loadReceipt() error {
	ctx, cancel := context.WithTimeout(c.ctx, putTimeout)
	defer cancel()
	stored, err := c.get(ctx, receiptName, 0, make([]byte, maxReceiptBytes))
	if err != nil {
		ctxtime.Sleep(c.ctx, storeReceiptEvery)
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.storedReceipt, c.storedReceiptRead = stored, true
	return nil
}
