package collector

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/results/segment"
	"github.com/swarmbox/swarmbox/internal/results/shipment"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/store"
	"github.com/swarmbox/swarmbox/internal/topology"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func (c *cell) Reindex(_ context.Context, req *nodev1.ReindexRequest) (*nodev1.Segments, error) {
	if req.RecentRead {
		c.recentRead.Store(int64(len(c.committed())))
	}
	if req.Done || req.DoneInPart {
		c.needsReindex.Store(false)
	}
	return &nodev1.Segments{Segments: slices.DeleteFunc(req.Segments, func(s *nodev1.Segment) bool {
		return slices.ContainsFunc(c.committed(), func(e *nodev1.Extent) bool { return e.Segment.Nonce == s.Nonce })
	})}, nil
}

func TestACollectorIndexesEarlierLivesAgain(t *testing.T) {
	c := newCell(t)
	collector := c.start(t).await(true)
	require.NoError(t, collector.ship("of this life"))
	for nonce, id := range []string{"small", "larger than one read"} {
		result := &apiv1.Result{Id: id, Stdout: make([]byte, nonce*shipment.SegmentBytes)}
		rand.Read(result.Stdout)
		data, _ := segment.Pack([]*nodev1.ShipRequest{{Shipments: []*nodev1.Shipment{{Exit: &nodev1.Change{}, Result: segment.Encode(result)}}}})
		name := segment.Name(&nodev1.Segment{Nonce: uint64(nonce), Folder: 0xdef})
		require.NoError(t, c.objects.Put(t.Context(), "cell-0", name, data))
	}
	c.needsReindex.Store(true)
	require.Eventually(t, func() bool { return !c.needsReindex.Load() }, patience, poll)
	require.ElementsMatch(t, []string{"of this life", "small", "larger than one read"}, collector.read(c.committed()))
}

// A scratchedStore fails to read a range of each segment, until it is mended.
type scratchedStore struct {
	store.Store
	from, to int64
	mended   atomic.Bool
}

func (s *scratchedStore) Get(ctx context.Context, folder, name string, offset int64, into []byte) error {
	if _, isSegment := segment.ParseName(name); isSegment && offset < s.to && offset+int64(len(into)) > s.from && !s.mended.Load() {
		return syscall.EIO
	}
	return s.Store.Get(ctx, folder, name, offset, into)
}

// reindexerOf returns a collector that does nothing by itself. Its store has an earlier life's segment, with two results of two sectors each.
func reindexerOf(t *testing.T, c *cell, scratched *scratchedStore) *collector {
	req := &nodev1.ShipRequest{}
	for range 2 {
		req.Shipments = append(req.Shipments, &nodev1.Shipment{Exit: &nodev1.Change{}, Result: make([]byte, 2*sectorBytes)})
	}
	data, _ := segment.Pack([]*nodev1.ShipRequest{req})
	require.NoError(t, os.MkdirAll(filepath.Join(c.dir, "cell-0"), 0o700))
	require.NoError(t, c.objects.Put(t.Context(), "cell-0", segment.Name(&nodev1.Segment{Folder: 0xdef}), data))
	require.NoError(t, c.objects.Put(t.Context(), "cell-0", idPrefix+"id", []byte("id")))
	c.needsReindex.Store(true)

	cells := ledgerclient.New(rpc.Network{}, topology.Ledgers{{c.ledger}})
	t.Cleanup(cells.Close)
	scratched.Store = c.objects
	return &collector{
		Config: Config{Logger: slog.New(slog.DiscardHandler)}, ctx: t.Context(), ledger: cells[0],
		store: &guardedStore{Store: scratched, folder: "cell-0", cellID: func() string { return "id" }},
	}
}

func TestABadSectorDoesNotKeepASegmentFromBeingIndexedAgain(t *testing.T) {
	c := newCell(t)
	reindexerOf(t, c, &scratchedStore{from: 100, to: 101}).tryReindex(&reindexing{}, c.announcement(t))
	require.Len(t, c.committed(), 2)
	require.False(t, c.needsReindex.Load())
}

func TestACellGoesOnWithoutASegmentThatKeepsFailingAndTakesItLater(t *testing.T) {
	c, scratched, r := newCell(t), &scratchedStore{to: math.MaxInt64}, &reindexing{}
	collector := reindexerOf(t, c, scratched)
	collector.tryReindex(r, c.announcement(t))
	require.True(t, c.needsReindex.Load())

	r.unreadSince = time.Now().Add(-unreadWait)
	collector.tryReindex(r, c.announcement(t))
	require.False(t, c.needsReindex.Load())
	require.Empty(t, c.committed(), "or it would be deleted once it had expired")

	scratched.mended.Store(true)
	collector.latest = c.announcement(t)
	_, err := collector.sweep()
	require.NoError(t, err)
	go collector.reindexLoop()
	require.Eventually(t, func() bool { return len(c.committed()) == 2 }, patience, poll)
}

func (c *cell) announcement(t *testing.T) *nodev1.AnnounceResponse {
	resp, err := c.Announce(t.Context(), &nodev1.AnnounceRequest{StoredCellIds: []string{"id"}})
	require.NoError(t, err)
	return resp
}

func (c *cell) DueNotes(context.Context, *apiv1.Empty) (*nodev1.Notes, error) {
	return cmp.Or(c.dueNotes.Swap(nil), &nodev1.Notes{}), nil
}

func TestALedgersNotesAreStoredAndAreTheFirstThingThatANewLifeIsGiven(t *testing.T) {
	c := newCell(t)
	commits := func() []*nodev1.CommitRequest {
		c.mu.Lock()
		defer c.mu.Unlock()
		return slices.Clone(c.commits)
	}
	require.NoError(t, c.start(t).await(true).ship("a result"))
	c.dueNotes.Store(&nodev1.Notes{Incarnations: []*nodev1.Notes_Incarnation{{Worker: "w"}}})
	require.Eventually(t, func() bool { return len(commits()) == 2 }, patience, poll)

	for _, req := range commits() { // to the folder of an earlier life
		earlier := &nodev1.Segment{Nonce: req.Segment.Nonce + 1, Notes: req.Segment.Notes, Folder: 0xdef}
		require.NoError(t, os.Link(filepath.Join(c.dir, "cell-0", segment.Name(req.Segment)), filepath.Join(c.dir, "cell-0", segment.Name(earlier))))
	}
	c.needsReindex.Store(true)
	require.Eventually(t, func() bool { return !c.needsReindex.Load() }, patience, poll)
	require.Equal(t, "w", commits()[2].Notes.GetIncarnations()[0].Worker)
	require.Len(t, commits()[3].Entries, 1)
}

// A fullStore takes no writes, unless its ballast has gone and that makes room.
type fullStore struct {
	store.Store
	ballastHelps bool
}

func (s fullStore) Put(ctx context.Context, folder, name string, data []byte) error {
	if found, _ := s.Find(ctx, folder, ballastName); len(found) > 0 || !s.ballastHelps {
		return syscall.ENOSPC
	}
	return s.Store.Put(ctx, folder, name, data)
}

func TestNoSegmentIsDeletedBeforeItsExpiryIsNoted(t *testing.T) {
	for _, ballastHelps := range []bool{false, true} {
		t.Run(fmt.Sprint(ballastHelps), func(t *testing.T) {
			c, scratched := newCell(t), &scratchedStore{}
			collector := reindexerOf(t, c, scratched)
			collector.latest = c.announcement(t)
			_, err := collector.sweep()
			require.NoError(t, err)
			require.FileExists(t, filepath.Join(c.dir, "cell-0", ballastName))

			scratched.Store = fullStore{c.objects, ballastHelps}
			c.windowShut.Store(true)
			c.dueNotes.Store(&nodev1.Notes{LatestDropped: []*nodev1.Segment{{Folder: 0xdef}}})
			_, err = collector.sweep()
			require.Equal(t, ballastHelps, err == nil, err)
			require.Equal(t, ballastHelps, len(c.stored()) == 0)
			notes, _ := filepath.Glob(filepath.Join(c.dir, "cell-0", "*.notes"))
			require.Equal(t, ballastHelps, len(notes) == 1)
		})
	}
}

func (c *cell) Tail(context.Context, *nodev1.TailRequest) (*nodev1.FeedResponse, error) {
	c.tails.Add(1)
	return &nodev1.FeedResponse{Expired: true}, nil
}

func TestACollectorFilesTheFeedAsFastAsItIndexesAgain(t *testing.T) {
	c := newCell(t)
	collector := reindexerOf(t, c, &scratchedStore{})
	collector.latest = c.announcement(t)
	collector.latest.FileThrough = 1
	collector.tryReindex(&reindexing{}, collector.latest)
	require.NotZero(t, c.tails.Load())
}

func TestALedgerIsToldWhenTheRecentSegmentsHaveAllBeenRead(t *testing.T) {
	for _, readable := range []bool{true, false} {
		t.Run(fmt.Sprint(readable), func(t *testing.T) {
			c, scratched := newCell(t), &scratchedStore{to: math.MaxInt64}
			scratched.mended.Store(readable)
			collector := reindexerOf(t, c, scratched) // whose segment is the old one
			data, _ := segment.Pack([]*nodev1.ShipRequest{{Shipments: []*nodev1.Shipment{{Exit: &nodev1.Change{}, Result: []byte("recent")}}}})
			require.NoError(t, c.objects.Put(t.Context(), "cell-0", segment.Name(&nodev1.Segment{BornMs: 1000, Nonce: 1, Folder: 0xdef}), data))
			c.recentRead.Store(-1)
			collector.tryReindex(&reindexing{}, c.announcement(t))
			if readable {
				require.EqualValues(t, 1, c.recentRead.Load())
				require.Len(t, c.committed(), 3)
			} else {
				require.EqualValues(t, -1, c.recentRead.Load())
			}
		})
	}
}
