package collector

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/store"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func (c *cell) storedReceipts() (receipts []string) {
	paths, _ := filepath.Glob(filepath.Join(c.dir, "cell-0", receiptPrefix+"*"))
	for _, path := range paths {
		if receipt, err := os.ReadFile(path); err == nil {
			receipts = append(receipts, string(receipt))
		}
	}
	return receipts
}

// A worker that has been cut from its ledger since a backup still ships. Only the store can then show that the backup is old.
func TestAResultIsAcknowledgedOnlyOnceItsReceiptIsStored(t *testing.T) {
	c := newCell(t)
	c.proof = &nodev1.StoreProof{}
	collector := c.start(t).await(true)
	for _, receipt := range []string{"receipt 1", "receipt 2", "receipt 3"} {
		require.NoError(t, collector.ship("a"))
		require.Contains(t, c.storedReceipts(), receipt)
	}
	require.Eventually(t, func() bool { return slices.Equal(c.storedReceipts(), []string{"receipt 3"}) }, patience, poll)
}

func TestAnOldReceiptThatCanNeitherBeReadNorDeletedHoldsUpNoResult(t *testing.T) {
	c := newCell(t)
	require.NoError(t, os.MkdirAll(filepath.Join(c.dir, "cell-0", receiptPrefix, "in the way"), 0o700))
	require.NoError(t, c.start(t).await(true).ship("a"))
}

type receiptRefuser struct {
	store.Store
	refuses atomic.Bool
}

func (s *receiptRefuser) Put(ctx context.Context, folder, name string, data []byte) error {
	if strings.HasPrefix(name, receiptPrefix) && s.refuses.Load() {
		return errors.New("slow down")
	}
	return s.Store.Put(ctx, folder, name, data)
}

func TestNoResultIsAcknowledgedWhileTheStoreRefusesReceipts(t *testing.T) {
	c := newCell(t)
	objects := &receiptRefuser{Store: c.objects}
	collector := c.startOn(t, objects).await(true)
	objects.refuses.Store(true)
	for range 3 {
		require.ErrorContains(t, collector.ship("a"), "receipt")
	}
	objects.refuses.Store(false)
	require.NoError(t, collector.ship("a"))
}

func TestTheLatestReceiptOfEachLifeIsShownInWhateverOrderTheyLanded(t *testing.T) {
	c := newCell(t)
	require.NoError(t, c.objects.MakeFolder(t.Context(), "cell-0"))
	for _, o := range [][2]string{
		{fmt.Sprintf(receiptFormat, 1, 20, 1), "the latest"},
		{fmt.Sprintf(receiptFormat, 1, 9, 2), "one that landed late"},
		{fmt.Sprintf(receiptFormat, 2, 3, 3), "another life's"},
		{"receipt", "that of 0.4.0"},
	} {
		require.NoError(t, c.objects.Put(t.Context(), "cell-0", o[0], []byte(o[1])))
	}
	c.start(t)
	c.eventually(t, func() bool { return c.announced.GetStoreReceiptRead() })
	c.mu.Lock()
	defer c.mu.Unlock()
	require.Equal(t, `["" "the latest" "another life's" "that of 0.4.0"]`, fmt.Sprintf("%q", c.shown))
}

// A lateAnswerer does something between a write and its answer.
type lateAnswerer struct {
	store.Store
	meanwhile func()
}

func (s *lateAnswerer) Put(ctx context.Context, folder, name string, data []byte) error {
	defer s.meanwhile()
	return s.Store.Put(ctx, folder, name, data)
}

func TestACollectorThatListsItsOwnReceiptKeepsIt(t *testing.T) {
	objects, folder := otherStore(t)
	id := nodev1.NewCellID(1, 1)
	require.NoError(t, os.WriteFile(filepath.Join(folder, idPrefix+id), []byte(idText), 0o600))
	synctest.Test(t, func(t *testing.T) {
		late := &lateAnswerer{Store: objects}
		c := readerOf(t, late)
		c.latest = &nodev1.AnnounceResponse{CellId: id, Life: 1}
		late.meanwhile = func() { require.NoError(t, c.loadReceipts()) }
		require.NoError(t, c.putReceipt(&nodev1.CommitResponse{Life: 1, Receipt: []byte("receipt")}))
		synctest.Wait()
		kept, err := objects.Find(t.Context(), "cell-0", receiptPrefix)
		require.NoError(t, err)
		require.Len(t, kept, 1)
	})
}
