package collector

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/rpc/wire"
	"github.com/swarmbox/swarmbox/internal/store"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// otherStore takes any write, as an empty bucket does. It returns the store and the cell's folder in it.
func otherStore(t *testing.T) (store.Store, string) {
	dir := t.TempDir()
	folder := filepath.Join(dir, "cell-0")
	require.NoError(t, os.Mkdir(folder, 0o700))
	objects, err := store.Open(dir)
	require.NoError(t, err)
	return objects, folder
}

func (c *cell) id() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.cellID
}

func (c *cell) storedIDs() []string {
	ids, _ := findCellIDs(context.Background(), c.objects, "cell-0")
	return ids
}

func TestCollectorsThatStartTogetherLeaveOneCellID(t *testing.T) {
	c := newCell(t)
	for _, collector := range []client{c.start(t), c.start(t), c.start(t)} {
		collector.await(true)
	}
	require.True(t, nodev1.DrawnUnder(c.id(), testFounding))
	require.Eventually(t, func() bool { return len(c.storedIDs()) == 1 }, patience, poll)
	require.Equal(t, []string{c.id()}, c.storedIDs())
}

func TestAStoresCellIDIsOfferedAndNoOtherIsDrawn(t *testing.T) {
	c, earlier := newCell(t), nodev1.NewCellID(testFounding+1, 7)
	require.NoError(t, c.objects.MakeFolder(t.Context(), "cell-0"))
	require.NoError(t, c.objects.Put(t.Context(), "cell-0", idPrefix+earlier, []byte("x")))
	c.start(t).await(true)
	require.Equal(t, earlier, c.id())
	require.Equal(t, []string{earlier}, c.storedIDs())
}

func TestACollectorOnAnotherStoreConfirmsNothingAndCallsNothingLost(t *testing.T) {
	c := newCell(t)
	require.NoError(t, c.start(t).await(true).ship("a"))
	objects, folder := otherStore(t)
	astray := c.startOn(t, objects)
	require.Eventually(t, func() bool {
		_, err := astray.Read(t.Context(), c.committed()[0])
		require.True(t, apiv1.ErrorOf(err).GetRetryable())
		return strings.Contains(err.Error(), idPrefix+c.id())
	}, patience, poll)
	require.ErrorContains(t, astray.ship("b"), idPrefix+c.id())
	written, err := os.ReadDir(folder)
	require.NoError(t, err)
	require.Empty(t, written)

	// An operator gives the cell's store up.
	require.NoError(t, os.WriteFile(filepath.Join(folder, idPrefix+c.id()), nil, 0o600))
	require.NoError(t, astray.await(true).ship("b"))
	resp, err := astray.Read(t.Context(), c.committed()[0])
	require.NoError(t, err)
	require.Empty(t, resp.Data)
}

// A changingStore leads to another store from the moment that a write begins, as an address can.
type changingStore struct {
	store.Store
	other          store.Store
	changesBack    bool // as soon as the write has ended
	armed, changed atomic.Bool
}

func (s *changingStore) now() store.Store {
	if s.changed.Load() {
		return s.other
	}
	return s.Store
}

func (s *changingStore) Put(ctx context.Context, folder, name string, data []byte) error {
	s.changed.Store(s.armed.Load())
	err := s.now().Put(ctx, folder, name, data)
	if s.changesBack {
		s.changed.Store(false)
	}
	return err
}

func (s *changingStore) Get(ctx context.Context, folder, name string, offset int64, into []byte) error {
	return s.now().Get(ctx, folder, name, offset, into)
}

func (s *changingStore) Find(ctx context.Context, folder, prefix string) ([]string, error) {
	return s.now().Find(ctx, folder, prefix)
}

func (s *changingStore) Mark(ctx context.Context, folder, mark, anchor string, marked []string) error {
	return s.now().Mark(ctx, folder, mark, anchor, marked)
}

func TestAStoreThatChangesUnderACollectorGetsNoCommit(t *testing.T) {
	for why, changesBack := range map[string]bool{"not the cell's store": false, "led to another store": true} {
		t.Run(why, func(t *testing.T) {
			c := newCell(t)
			other, _ := otherStore(t)
			changing := &changingStore{Store: c.objects, other: other, changesBack: changesBack}
			collector := c.startOn(t, changing).await(true)
			changing.armed.Store(true)
			require.ErrorContains(t, collector.ship("a"), why)
			require.Empty(t, c.committed())
		})
	}
}

func TestNothingIsListedOrDeletedInAnotherClustersStore(t *testing.T) {
	objects, folder := otherStore(t)
	theirs := filepath.Join(folder, idPrefix+nodev1.NewCellID(1, 1))
	require.NoError(t, os.WriteFile(theirs, []byte("x"), 0o600))
	guarded := &guardedStore{Store: objects, folder: "cell-0", cellID: func() string { return nodev1.NewCellID(2, 2) }, foreign: func(error) {}}
	require.ErrorIs(t, guarded.List(t.Context(), "cell-0", nil), errForeignStore)
	require.ErrorIs(t, guarded.Delete(t.Context(), "cell-0", filepath.Base(theirs)), errForeignStore)
	require.FileExists(t, theirs)
}

// A spoiltStore cannot read the object that is named after the cell ID. It says so, or takes for ever.
type spoiltStore struct {
	store.Store
	hangs bool
}

func (s spoiltStore) Get(ctx context.Context, folder, name string, offset int64, into []byte) error {
	if !strings.HasPrefix(name, idPrefix) {
		return s.Store.Get(ctx, folder, name, offset, into)
	}
	if s.hangs {
		<-ctx.Done()
	}
	return syscall.EIO
}

func TestACellIDThatCannotBeReadCountsIfItIsListed(t *testing.T) {
	for _, hangs := range []bool{false, true} {
		objects, folder := otherStore(t)
		id := nodev1.NewCellID(1, 1)
		guarded := &guardedStore{Store: spoiltStore{objects, hangs}, folder: "cell-0", cellID: func() string { return id }, foreign: func(error) {}}
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), putTimeout)
			defer cancel()
			require.ErrorIs(t, guarded.check(ctx), errForeignStore)
			require.NoError(t, os.WriteFile(filepath.Join(folder, idPrefix+id), []byte(idText), 0o600))
			require.NoError(t, guarded.check(ctx))
		})
	}
}

// The ledger may be one that was restored from a backup. Its receipt would stop the cell once the latest disks are back.
func TestACollectorThatHasCommittedNothingKeepsNoReceipt(t *testing.T) {
	c := newCell(t)
	c.start(t).await(true)
	before := c.announces.Load()
	require.Eventually(t, func() bool { return c.announces.Load() > before+1 }, patience, poll)
	c.mu.Lock()
	defer c.mu.Unlock()
	require.Empty(t, bytes.Join(c.shown, nil))
}

func TestAReceiptOutlivesItsCollectorInTheStore(t *testing.T) {
	c := newCell(t)
	first := c.start(t).await(true)
	require.NoError(t, first.ship("a"))
	require.Equal(t, []string{"receipt 1"}, c.storedReceipts())
	first.kill()
	c.mu.Lock()
	c.shown = nil
	c.mu.Unlock()

	c.start(t)
	require.Eventually(t, func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return len(c.shown) == 2 && len(c.shown[0]) == 0 && string(c.shown[1]) == "receipt 1"
	}, patience, poll)
}

func TestAFoundingIsMarkedInTheStoreAndToldOfTheOthers(t *testing.T) {
	c := newCell(t)
	require.NoError(t, c.objects.MakeFolder(t.Context(), "cell-0"))
	require.NoError(t, c.objects.Put(t.Context(), "cell-0", "founding-00000000000000ab", nil))
	c.start(t).await(true)
	require.Eventually(t, func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return slices.Equal(c.foundings, []uint64{testFounding, 0xab})
	}, patience, poll)
	require.FileExists(t, filepath.Join(c.dir, "cell-0", "founding-00000000000000f0"))

	c.mu.Lock()
	c.storeMark = 0xcd // the ledger has gone on after a rollback
	c.mu.Unlock()
	require.Eventually(t, func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.announced.ListedUnder == 0xcd && len(c.foundings) == 3
	}, patience, poll)
	require.FileExists(t, filepath.Join(c.dir, "cell-0", "founding-00000000000000cd"))
}

func TestACollectorOnAnEarlierCellsStoreNamesThatCellAndVouchesForNothing(t *testing.T) {
	c, earlier := newCell(t), nodev1.NewCellID(testFounding+1, 7)
	c.cellID = nodev1.NewCellID(testFounding, 1)
	objects, folder := otherStore(t)
	require.NoError(t, os.WriteFile(filepath.Join(folder, idPrefix+earlier), []byte("x"), 0o600))
	c.startOn(t, objects)
	announces := func(other string, receiptRead bool) func() bool {
		return func() bool {
			c.mu.Lock()
			defer c.mu.Unlock()
			return c.announced.GetOtherCellId() == other && c.announced.GetStoreReceiptRead() == receiptRead
		}
	}
	require.Eventually(t, announces(earlier, false), patience, poll)
	require.NoError(t, os.WriteFile(filepath.Join(folder, idPrefix+c.id()), []byte("x"), 0o600))
	require.Eventually(t, announces("", true), patience, poll)
}

func TestTheFoundingsAreListedAgainAfterTheLedgerWasAway(t *testing.T) {
	objects, folder := otherStore(t)
	id := nodev1.NewCellID(1, 1)
	require.NoError(t, os.WriteFile(filepath.Join(folder, idPrefix+id), []byte(idText), 0o600))
	synctest.Test(t, func(t *testing.T) {
		c := readerOf(t, objects)
		c.server = &wire.Server{}
		hear := func() []uint64 {
			c.heard(&nodev1.AnnounceResponse{CellId: id, Founding: testFounding})
			time.Sleep(time.Second)
			foundings, _ := c.storedFoundings()
			return foundings
		}
		require.Equal(t, []uint64{testFounding}, hear())
		require.NoError(t, objects.Put(t.Context(), "cell-0", "founding-00000000000000ab", nil))
		time.Sleep(time.Minute)
		require.Equal(t, []uint64{testFounding, 0xab}, hear())
	})
}
