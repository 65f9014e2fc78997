package collector

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/results/segment"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/rpc/rpctest"
	"github.com/swarmbox/swarmbox/internal/store"
	"github.com/swarmbox/swarmbox/internal/topology"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// patience only turns a hang into a failure.
const patience, poll = time.Minute, 10 * time.Millisecond

const testFounding = 0xf0

// A cell stands in for a ledger, and can hang its store.
type cell struct {
	nodev1.UnimplementedLedgerServer
	objects                store.Store
	ledger, dir            string
	announces              atomic.Int32
	tooOld, needsReindex   atomic.Bool
	windowShut             atomic.Bool // segments that are not committed never will be
	putHangs               atomic.Bool // after it has written the object
	hungPuts, timedOutPuts atomic.Int32
	breaksCommitsOver      atomic.Int32 // so many bytes, if set

	mu      sync.Mutex
	shown   [][]byte // the receipts in the latest announcement
	cellID  string   // the first that was offered
	commits []*nodev1.CommitRequest

	foundings []uint64 // in the latest announcement
	tails     atomic.Int32
	dueNotes  atomic.Pointer[nodev1.Notes]
	// recentRead is how many results it had when it was told that the recent ones had been read.
	recentRead atomic.Int64
	announced  *nodev1.AnnounceRequest
	storeMark  uint64
	proof      *nodev1.StoreProof // if set, it follows the commits
}

func newCell(t *testing.T) *cell {
	t.Parallel()
	c := &cell{dir: filepath.Join(t.TempDir(), "store")}
	c.ledger = rpctest.Serve(t, &nodev1.Ledger_ServiceDesc, c)
	objects, _ := store.Open(c.dir)
	ending := &endingStore{Store: objects}
	c.objects = ending
	t.Cleanup(ending.writes.Lock)
	return c
}

// An endingStore stops all writes before its directory is removed, as the end of a process would. Run does not wait for
// them, since a store may hang.
type endingStore struct {
	store.Store
	writes sync.RWMutex
}

func (s *endingStore) MakeFolder(ctx context.Context, folder string) error {
	s.writes.RLock()
	defer s.writes.RUnlock()
	return s.Store.MakeFolder(ctx, folder)
}

func (s *endingStore) Put(ctx context.Context, folder, name string, data []byte) error {
	s.writes.RLock()
	defer s.writes.RUnlock()
	return s.Store.Put(ctx, folder, name, data)
}

func (s *endingStore) Mark(ctx context.Context, folder, mark, anchor string, marked []string) error {
	s.writes.RLock()
	defer s.writes.RUnlock()
	return s.Store.Mark(ctx, folder, mark, anchor, marked)
}

func (c *cell) Announce(_ context.Context, req *nodev1.AnnounceRequest) (*nodev1.AnnounceResponse, error) {
	c.announces.Add(1)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.shown, c.foundings, c.announced = req.Receipts, req.StoredFoundings, req
	if c.cellID == "" && len(req.StoredCellIds) > 0 {
		c.cellID = req.StoredCellIds[0]
	}
	return &nodev1.AnnounceResponse{ClockMs: 1234, Folder: 0xabc, Life: 0xabc, CellId: c.cellID, DrawCellId: true, Founding: testFounding, StoreMark: c.storeMark, StoreProof: c.proof, Receipt: []byte("receipt"), Reindex: c.needsReindex.Load(), NotesDue: c.dueNotes.Load() != nil}, nil
}

func (c *cell) Commit(ctx context.Context, req *nodev1.CommitRequest) (*nodev1.CommitResponse, error) {
	if most := int(c.breaksCommitsOver.Load()); most > 0 && req.SizeVT() > most {
		return nil, breakOff(ctx)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.tooOld.Load() {
		return &nodev1.CommitResponse{TooOld: true}, nil
	}
	c.commits = append(c.commits, req)
	resp := &nodev1.CommitResponse{Receipt: fmt.Append(nil, "receipt ", len(c.commits))}
	if c.proof != nil {
		c.proof = &nodev1.StoreProof{Segment: cmp.Or(req.Segment, c.proof.Segment), SegmentVersion: uint64(len(c.commits)), ImageStamp: max(req.ImageStamp, c.proof.ImageStamp)}
		resp.StoreProof, resp.Life = c.proof, 0xabc
	}
	for i, e := range req.Entries {
		if e.Incarnation != 0 {
			resp.Refused = append(resp.Refused, uint32(i))
		}
	}
	return resp, nil
}

func (c *cell) Garbage(_ context.Context, req *nodev1.Segments) (*nodev1.Segments, error) {
	req.Segments = slices.DeleteFunc(req.Segments, func(s *nodev1.Segment) bool {
		return !c.windowShut.Load() || slices.ContainsFunc(c.committed(), func(e *nodev1.Extent) bool { return e.Segment.Nonce == s.Nonce })
	})
	return req, nil
}

func (c *cell) committed() (extents []*nodev1.Extent) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, commit := range c.commits {
		for _, e := range commit.Entries {
			extents = append(extents, &nodev1.Extent{Segment: commit.Segment, Offset: e.Offset, Length: e.Length})
		}
	}
	return extents
}

type hangingStore struct {
	store.Store
	cell *cell
}

func (s hangingStore) Put(ctx context.Context, folder, name string, data []byte) error {
	err := s.Store.Put(ctx, folder, name, data)
	if s.cell.putHangs.Load() {
		s.cell.hungPuts.Add(1)
		<-ctx.Done()
		s.cell.timedOutPuts.Add(1)
		return ctx.Err()
	}
	return err
}

func (c *cell) stored() []string {
	paths, _ := filepath.Glob(filepath.Join(c.dir, "cell-0", "*.segment"))
	return paths
}

type client struct {
	nodev1.CollectorClient
	t    *testing.T
	kill func()
}

func (c *cell) start(t *testing.T) client { return c.startOn(t, c.objects) }

func (c *cell) startOn(t *testing.T, objects store.Store) client {
	config := Config{Listener: rpctest.Listen(t), Ledgers: topology.Ledgers{{c.ledger}}, Logger: slog.New(slog.DiscardHandler)}
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- RunOn(ctx, config, hangingStore{objects, c}) }()
	kill := sync.OnceFunc(func() { cancel(); require.NoError(t, <-done) })
	t.Cleanup(kill)
	return client{nodev1.NewCollectorClient(rpctest.Peers(t).Conn(rpc.Target{Address: config.Listener.Addr().String()})), t, kill}
}

func (c client) ship(ids ...string) error {
	req := &nodev1.ShipRequest{Worker: "worker"}
	for _, id := range ids {
		result, _ := (&apiv1.Result{Id: id}).MarshalVT()
		req.Shipments = append(req.Shipments, &nodev1.Shipment{Exit: &nodev1.Change{Run: "run"}, Result: result})
	}
	_, err := c.Ship(c.t.Context(), req)
	return err
}

func (c client) await(ready bool) client {
	require.Eventually(c.t, func() bool { return (c.ship() == nil) == ready }, patience, poll)
	return c
}

func (c client) read(extents []*nodev1.Extent) (ids []string) {
	for _, extent := range extents {
		resp, err := c.Read(c.t.Context(), extent)
		require.NoError(c.t, err)
		found, err := segment.Results(resp.Data)
		require.NoError(c.t, err)
		ids = append(ids, found[0].Id)
	}
	return ids
}

func TestAcknowledgedResultsAreReadableThroughAnyCollector(t *testing.T) {
	c := newCell(t)
	writer, other := c.start(t).await(true), c.start(t).await(true)
	require.NoError(t, writer.ship("a", "b"))
	require.Equal(t, []string{"a", "b"}, other.read(c.committed()))
	require.NoError(t, os.RemoveAll(c.dir))
	require.Equal(t, []string{"a", "b"}, writer.read(c.committed()), "the writer has them in memory")
}

func TestWhatTheLedgerRefusesIsPassedOn(t *testing.T) {
	collector := newCell(t).start(t).await(true)
	resp, err := collector.Ship(t.Context(), &nodev1.ShipRequest{Shipments: []*nodev1.Shipment{{Exit: &nodev1.Change{}}, {Incarnation: 5, Exit: &nodev1.Change{}}}})
	require.NoError(t, err)
	require.Equal(t, []uint32{5}, resp.RefusedIncarnations)
}

func TestAMissingOrShortSegmentIsToldApartFromAStoreThatIsDown(t *testing.T) {
	c := newCell(t)
	writer, other := c.start(t).await(true), c.start(t).await(true)
	require.NoError(t, writer.ship("a"))
	extent, path := c.committed()[0], c.stored()[0]
	readable := func() int {
		resp, err := other.Read(t.Context(), extent)
		require.NoError(t, err)
		return len(resp.Data)
	}
	require.NoError(t, os.Rename(c.dir, c.dir+".away"))
	_, err := other.Read(t.Context(), extent)
	require.True(t, apiv1.ErrorOf(err).GetRetryable())
	require.NoError(t, os.Rename(c.dir+".away", c.dir))

	require.NoError(t, os.Truncate(path, int64(extent.Offset)+3))
	require.Equal(t, 3, readable())
	require.NoError(t, os.Remove(path))
	require.Zero(t, readable())
	require.NoError(t, os.Remove(filepath.Join(filepath.Dir(path), probeName)))
	require.Zero(t, readable(), "from a folder that has been emptied")
}

func TestDeathBetweenWriteAndCommitLeavesOnlyGarbage(t *testing.T) {
	c := newCell(t)
	doomed, survivor := c.start(t).await(true), c.start(t).await(true)
	c.putHangs.Store(true)
	answer := make(chan error)
	go func() { answer <- doomed.ship("a") }()
	require.Eventually(t, func() bool { return c.hungPuts.Load() == 1 }, patience, poll)
	doomed.kill()
	require.Error(t, <-answer)
	require.Empty(t, c.committed())

	c.putHangs.Store(false)
	require.NoError(t, survivor.ship("a"))
	require.Len(t, c.stored(), 2)
	c.windowShut.Store(true)
	require.Eventually(t, func() bool { return len(c.stored()) == 1 }, patience, poll)
	require.Equal(t, []string{"a"}, c.start(t).await(true).read(c.committed()))
}

func TestStartsWithTheStoreDownAndFollowsItDownAndUp(t *testing.T) {
	c := newCell(t)
	require.NoError(t, os.WriteFile(c.dir, nil, 0o600))
	collector := c.start(t)
	require.Eventually(t, func() bool { return c.announces.Load() >= 2 }, patience, poll)
	require.Eventually(t, func() bool { return strings.Contains(collector.ship("a").Error(), "store is down") }, patience, poll)
	require.NoError(t, os.Remove(c.dir))
	require.NoError(t, collector.await(true).ship("a"))

	require.NoError(t, os.Rename(c.dir, c.dir+".away"))
	require.True(t, apiv1.ErrorOf(collector.ship("b")).GetRetryable())
	newcomer := c.start(t)
	require.Never(t, func() bool { return collector.ship() == nil || newcomer.ship() == nil }, 4*probeEvery, poll)
	require.NoDirExists(t, c.dir)
	require.NoError(t, os.Rename(c.dir+".away", c.dir))
	newcomer.await(true)
	require.NoError(t, collector.await(true).ship("b"))
	require.Equal(t, []string{"a", "b"}, collector.read(c.committed()))
}

func TestHungStoreGivesRefusalsAndThenRecovers(t *testing.T) {
	c := newCell(t)
	collector := c.start(t).await(true)
	c.putHangs.Store(true)
	answer := make(chan error)
	go func() { answer <- collector.ship("a") }()
	require.ErrorContains(t, collector.await(false).ship("b"), "not answering")
	c.putHangs.Store(false)
	require.Error(t, <-answer)
	require.NoError(t, collector.await(true).ship("a"))
}

func TestAStoreThatIsBackIsSeenWhileAnEarlierProbeStillHangs(t *testing.T) {
	c := newCell(t)
	c.start(t).await(true).kill() // the cell has its ID
	c.putHangs.Store(true)
	collector := c.start(t)
	require.Eventually(t, func() bool { return c.hungPuts.Load() > 0 }, patience, poll)
	c.putHangs.Store(false)
	collector.await(true)
	require.Zero(t, c.timedOutPuts.Load())
}

func TestSegmentThatIsTooOldIsNotAcknowledged(t *testing.T) {
	c := newCell(t)
	c.tooOld.Store(true)
	require.ErrorContains(t, c.start(t).await(true).ship("a"), "too long")
}

func TestBadRequests(t *testing.T) {
	c := newCell(t)
	collector := c.start(t).await(true)
	_, err := collector.Ship(t.Context(), &nodev1.ShipRequest{Shipments: []*nodev1.Shipment{{}}})
	require.Equal(t, apiv1.Error_bad_request, apiv1.ErrorOf(err).GetCode())
	for _, extent := range []*nodev1.Extent{{Length: 1}, {Segment: &nodev1.Segment{}, Length: 1<<32 - 1}} {
		_, err = collector.Read(t.Context(), extent)
		require.Equal(t, apiv1.Error_bad_request, apiv1.ErrorOf(err).GetCode())
	}
}
