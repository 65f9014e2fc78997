package collector

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A ledger that has been restored from a backup would call its later segments garbage. Its workers' receipts show it the rollback,
// but they may all be new. So collectors show receipts too, and keep them in the store. Each is a new object, so that a write
// which lands late replaces nothing, and no one object that fails holds results up.

const (
	// receiptPrefix is the whole name of the one that earlier versions kept.
	receiptPrefix = "receipt"
	// receiptFormat takes a life, a version of its segments, and a nonce.
	receiptFormat   = receiptPrefix + "-%016x-%016x-%016x"
	maxReceiptBytes = 256
	// storeReceiptEvery applies while the store's is behind. It is longer than announceEvery, so the receipt covers the commits.
	storeReceiptEvery = 3 * time.Second
)

// A receiptSource is an answer of the ledger's, to a commit or an announcement.
type receiptSource interface {
	GetReceipt() []byte
	GetLife() uint64
	GetStoreProof() *nodev1.StoreProof
}

// A receiptObject has a receipt that covers one life's segments up to a version.
type receiptObject struct {
	name          string
	life, version uint64
}

func receiptNamed(name string) receiptObject {
	o := receiptObject{name: name}
	_, _ = fmt.Sscanf(name, receiptFormat, &o.life, &o.version, new(uint64)) // any other counts as an earlier life's
	return o
}

// receipts also reports whether the store's were read after a time at which a replica may have been restored. Another collector
// may have stored a later one by then.
func (c *collector) receipts(restartedBy time.Time) (all [][]byte, storedAreRead bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return append([][]byte{c.receipt.GetReceipt()}, c.storedReceipts...), c.receiptReadAt.After(restartedBy)
}

// A receiptKeeper has what keeps the store's receipt up to date.
type receiptKeeper struct {
	readAgain chan struct{}
	// behind says that the store's receipt may not cover a commit.
	behind atomic.Bool

	storing sync.Mutex
	turns   atomic.Uint64 // how many have begun under storing
	err     error         // of the last
	stored  *nodev1.CommitResponse

	mu      sync.Mutex
	objects []receiptObject // those that this collector has found or written, and is to delete in time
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

// storeReceipt returns nil once the store has a receipt that covers this collector's commits so far, so that it shows up any
// backup that lacks one. Callers that wait together share a write.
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
	if err := c.putReceipt(commit); err != nil {
		c.hasCommitted.Store(true)
		k.behind.Store(true)
		return fmt.Errorf("storing the ledger's receipt: %w", err)
	}
	k.stored = commit
	return nil
}

// putReceipt stores one, and has those that it replaces deleted.
func (c *collector) putReceipt(from receiptSource) error {
	put := receiptNamed(fmt.Sprintf(receiptFormat, from.GetLife(), from.GetStoreProof().GetSegmentVersion(), rand.Uint64()))
	if err := c.putSmall(put.name, from.GetReceipt()); err != nil {
		return err
	}
	c.mu.Lock()
	k, ofPresentLife := &c.receiptKeeper, put.life == c.latest.GetLife()
	c.mu.Unlock()
	k.mu.Lock()
	defer k.mu.Unlock()
	var replaced []string
	k.objects = append(slices.DeleteFunc(k.objects, func(o receiptObject) bool {
		// Strictly earlier, or it could delete itself, and two of one version each other.
		isReplaced := o.life == put.life && o.name < put.name || o.life != put.life && ofPresentLife
		if isReplaced {
			replaced = append(replaced, o.name)
		}
		return isReplaced
	}), put)
	go c.deleteReceipts(replaced)
	return nil
}

// deleteReceipts leaves any that fails to the next collector that lists them.
func (c *collector) deleteReceipts(names []string) {
	ctx, cancel := context.WithTimeout(c.ctx, putTimeout)
	defer cancel()
	for _, name := range names {
		_ = c.store.Delete(ctx, c.folder(), name)
	}
}

// readReceiptLoop reads the store's receipts at first, and whenever a replica is back. A missing or torn one only proves less.
func (c *collector) readReceiptLoop() {
	for c.ctx.Err() == nil {
		switch err := c.ready(); {
		case err != nil && !errors.Is(err, errOldCopy) && !errors.Is(err, syscall.ENOSPC): // those can be read, and the ledger waits
			ctxtime.Sleep(c.ctx, announceSooner)
		case c.loadReceipts() != nil:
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
		c.mu.Lock()
		announced := c.receipt
		c.mu.Unlock()
		if (due || behind) && announced != nil && c.ready() == nil {
			due = c.putReceipt(announced) != nil
		}
		due = due || behind // the next receipt is sure to cover the last commit
	}
}

// loadReceipts reads the latest of each life.
func (c *collector) loadReceipts() error {
	ctx, cancel := context.WithTimeout(c.ctx, putTimeout)
	defer cancel()
	began := time.Now()
	names, err := c.store.Find(ctx, c.folder(), receiptPrefix)
	if err != nil {
		return err
	}
	var found []receiptObject
	for _, name := range names {
		found = append(found, receiptNamed(name))
	}
	defer c.receiptKeeper.add(found) // even one that cannot be read, which proves nothing, and is better replaced
	slices.SortFunc(found, func(a, b receiptObject) int { return cmp.Compare(b.version, a.version) })
	var stored [][]byte
	isRead := map[uint64]bool{} // by life
	for _, o := range found {
		if isRead[o.life] {
			continue
		}
		receipt, err := c.get(ctx, o.name, 0, make([]byte, maxReceiptBytes))
		if err != nil {
			return err
		}
		if len(receipt) > 0 {
			stored, isRead[o.life] = append(stored, receipt), true
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.storedReceipts, c.receiptReadAt = stored, began
	return nil
}

func (k *receiptKeeper) add(found []receiptObject) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.objects = append(k.objects, found...)
	slices.SortFunc(k.objects, func(a, b receiptObject) int { return cmp.Compare(a.name, b.name) })
	k.objects = slices.Compact(k.objects)
}
