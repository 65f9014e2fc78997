package feed

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/results/feedindex"
	"github.com/swarmbox/swarmbox/internal/results/segment"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/rpc/rpctest"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/topology"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const origin = 7

// A cell stands in for a ledger and a collector. Each result is a segment, and a feed entry.
type cell struct {
	nodev1.UnimplementedLedgerServer
	nodev1.UnimplementedCollectorServer
	number                uint32
	collector             string
	hung, expired, absent atomic.Bool
	expiredBefore         atomic.Uint64
	damagedPosition       atomic.Uint64
	feeds, recalls        atomic.Int32
	failFrom, failThrough atomic.Uint64 // the positions that the store is failing
	failing               sync.Map      // the positions of single results that the store is failing
	writerLives           bool
	recallHangs           atomic.Bool
	beforeRead            atomic.Pointer[func(context.Context)]

	mu       sync.Mutex
	entries  []*nodev1.FeedEntry
	segments map[uint64][]byte
	offsets  map[[2]uint64]uint64 // the position of the adjacent result at an offset of a segment
	index    *nodev1.IndexFile
	damage   []string
	sound    []string
	unreadMs int64 // of the latest request
}

func newCells(t *testing.T, n int) (*Reader, []*cell) {
	t.Parallel()
	var cells []*cell
	var ledgers topology.Ledgers
	for i := range n {
		c := &cell{number: uint32(i), segments: map[uint64][]byte{}, offsets: map[[2]uint64]uint64{}}
		c.collector = rpctest.ServeInCell(t, i, &nodev1.Collector_ServiceDesc, c)
		cells, ledgers = append(cells, c), append(ledgers, []string{rpctest.ServeInCell(t, i, &nodev1.Ledger_ServiceDesc, c)})
	}
	clients := ledgerclient.New(rpc.Network{}, ledgers)
	t.Cleanup(clients.Close)
	return New(clients, rpctest.Peers(t), func(i uint32) []string { return []string{rpctest.Dead, cells[i].collector} }, func(i uint32) bool { return cells[i].absent.Load() }), cells
}

// add stores a result, or with a negative size notes a loss, and returns its ID.
func (c *cell) add(bytes int) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	entry := &nodev1.FeedEntry{Position: uint64(len(c.entries) + 1), Run: "run"}
	c.entries = append(c.entries, entry)
	id := sandbox.ID{Cell: c.number, Incarnation: 1, Seq: entry.Position}
	if bytes < 0 {
		entry.Lost = []*nodev1.ID{id.Proto()}
		return id.String()
	}
	result, _ := (&apiv1.Result{Id: id.String(), Stdout: make([]byte, bytes)}).MarshalVT()
	data, index := segment.Pack([]*nodev1.ShipRequest{{Shipments: []*nodev1.Shipment{{Result: result}}}})
	c.segments[entry.Position] = data[:index[0].Offset+index[0].Length] // without its index
	entry.Results = &nodev1.Extent{Segment: &nodev1.Segment{Nonce: entry.Position}, Offset: index[0].Offset, Length: index[0].Length, Collector: rpctest.Dead}
	entry.Results.Incarnations, entry.Results.Seqs, entry.Results.Lengths = []uint32{1}, []uint64{id.Seq}, []uint32{index[0].Length}
	if c.writerLives {
		entry.Results.Collector = c.collector
	}
	return id.String()
}

// addAdjacent stores some results as one entry.
func (c *cell) addAdjacent(n int) (ids []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	extent, req := &nodev1.Extent{Collector: rpctest.Dead}, &nodev1.ShipRequest{}
	for range n {
		c.entries = append(c.entries, &nodev1.FeedEntry{Position: uint64(len(c.entries) + 1)})
		id := sandbox.ID{Cell: c.number, Incarnation: 1, Seq: uint64(len(c.entries))}
		result, _ := (&apiv1.Result{Id: id.String()}).MarshalVT()
		ids, req.Shipments = append(ids, id.String()), append(req.Shipments, &nodev1.Shipment{Result: result})
		extent.Incarnations, extent.Seqs = append(extent.Incarnations, 1), append(extent.Seqs, id.Seq)
	}
	data, index := segment.Pack([]*nodev1.ShipRequest{req})
	for i, record := range index {
		extent.Length, extent.Lengths = extent.Length+record.Length, append(extent.Lengths, record.Length)
		c.offsets[[2]uint64{uint64(len(c.entries)), uint64(record.Offset)}] = extent.Seqs[i]
	}
	last := c.entries[len(c.entries)-1]
	extent.Segment, extent.Offset = &nodev1.Segment{Nonce: last.Position}, index[0].Offset
	last.Run, last.Results, c.segments[last.Position] = "run", extent, data
	return ids
}

// skip takes a position for another run.
func (c *cell) skip() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.entries = append(c.entries, &nodev1.FeedEntry{Position: uint64(len(c.entries) + 1), Run: "other"})
}

func (c *cell) Feed(ctx context.Context, req *nodev1.FeedRequest) (*nodev1.FeedResponse, error) {
	if c.hung.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	c.feeds.Add(1)
	c.mu.Lock()
	defer c.mu.Unlock()
	resp, bytes := &nodev1.FeedResponse{Origin: origin, Position: req.After, Expired: c.expired.Load() || req.After < c.expiredBefore.Load()}, uint32(0)
	resp.Start, resp.Damaged, c.unreadMs = c.expiredBefore.Load(), len(c.damage) > 0, req.UnreadMs
	resp.Foreign = req.After > uint64(len(c.entries))
	if resp.Foreign {
		return resp, nil
	}
	if req.After < c.index.GetThrough() {
		resp.Filed, resp.More = feedindex.Find(c.index, feedindex.Fingerprint("run"), req.After), true
		return resp, nil
	}
	for _, entry := range c.entries[req.After:] {
		if entry.Run == "run" && entry.Position%uint64(req.Parts) == uint64(req.Part) {
			bytes += entry.Results.GetLength()
			if bytes > req.MaxBytes && len(resp.Entries) > 0 {
				resp.More = true
				break
			}
			resp.Entries = append(resp.Entries, entry)
		}
		resp.Position = entry.Position
	}
	return resp, nil
}

func (c *cell) Tail(ctx context.Context, req *nodev1.TailRequest) (*nodev1.FeedResponse, error) {
	if c.hung.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	time.Sleep(10 * time.Millisecond)
	c.mu.Lock()
	defer c.mu.Unlock()
	resp := &nodev1.FeedResponse{Origin: origin, Position: uint64(len(c.entries)), Foreign: req.Origin != origin}
	if !resp.Foreign && slices.Contains(req.Runs, feedindex.Fingerprint("run")) {
		resp.Entries = c.entries[req.After:]
	}
	for _, run := range req.EndsOf {
		end := len(c.entries)
		for end > 0 && c.entries[end-1].Run != run {
			end--
		}
		if !resp.Foreign {
			resp.Ends = append(resp.Ends, uint64(end))
		}
	}
	return resp, nil
}

func (c *cell) NoteDamage(_ context.Context, req *nodev1.Damage) (*apiv1.Empty, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.damage, c.sound = append(c.damage, names(req.Ids)...), append(c.sound, names(req.Sound)...)
	return &apiv1.Empty{}, nil
}

func (c *cell) Read(ctx context.Context, extent *nodev1.Extent) (*nodev1.ReadResponse, error) {
	if delay := c.beforeRead.Load(); delay != nil {
		(*delay)(ctx)
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	if at := extent.Segment.Nonce; at >= c.failFrom.Load() && at <= c.failThrough.Load() && at > 0 {
		return nil, status.Error(codes.DataLoss, "the store fails it")
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	data := bytes.Clone(c.segments[extent.Segment.Nonce][extent.Offset:])
	if extent.Segment.Nonce == c.damagedPosition.Load() {
		data[len(data)-1]++
	}
	resp := &nodev1.ReadResponse{Data: data}
	for i := range extent.Lengths {
		if _, fails := c.failing.Load(c.offsets[[2]uint64{extent.Segment.Nonce, uint64(extent.Offset)}] + uint64(i)); fails {
			resp.Unreadable = append(resp.Unreadable, uint32(i))
		}
	}
	return resp, nil
}

func (c *cell) Recall(ctx context.Context, req *nodev1.RecallRequest) (*nodev1.RecallResponse, error) {
	c.recalls.Add(1)
	if c.recallHangs.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	resp := &nodev1.RecallResponse{}
	for _, extent := range req.Extents {
		got, _ := c.Read(ctx, extent)
		resp.Data = append(resp.Data, got.GetData())
	}
	return resp, nil
}

// drain follows a feed to its end or to an error, moving the request's cursor along.
func drain(t *testing.T, r *Reader, req *apiv1.ReadFeedRequest) (ids []string, code apiv1.Error_Code) {
	for {
		resp, err := r.Read(t.Context(), req)
		if err != nil {
			return ids, apiv1.ErrorOf(err).Code
		}
		req.Cursor = resp.Cursor
		if isEmpty(resp) {
			return ids, 0
		}
		for _, result := range resp.Results {
			ids = append(ids, result.Id)
		}
		ids = append(ids, resp.Lost...)
	}
}

func TestPartitionsTogetherGiveEachEntryOnce(t *testing.T) {
	r, cells := newCells(t, 3)
	var want []string
	for i := range 90 {
		want = append(want, cells[i%7%3].add([]int{-1, 0, 20 << 10, 1 << 20}[i%4]))
	}
	for _, partitions := range []uint32{1, 2, 3, 8} {
		var got []string
		for partition := range partitions {
			ids, code := drain(t, r, &apiv1.ReadFeedRequest{Run: "run", Partition: partition, Partitions: partitions})
			require.Zero(t, code)
			got = append(got, ids...)
		}
		require.ElementsMatch(t, want, got)
	}
}

func TestPagesAreBoundedHoweverManyCellsHaveLargeEntries(t *testing.T) {
	const entryBytes = 3 << 20
	r, cells := newCells(t, 8)
	for _, c := range cells {
		c.add(entryBytes)
	}
	req := &apiv1.ReadFeedRequest{Run: "run"}
	resp, err := r.Read(t.Context(), req)
	require.NoError(t, err)
	require.LessOrEqual(t, resp.SizeVT(), pageBytes+entryBytes)
	req.Cursor = resp.Cursor
	rest, _ := drain(t, r, req)
	require.Len(t, rest, len(cells)-len(resp.Results))
}

func TestAStreamGoesOnOnlyWhileItsReaderIsBehind(t *testing.T) {
	const entryBytes = pageBytes * 2 / 3 // so that each is a page
	r, cells := newCells(t, 1)
	req := &apiv1.ReadFeedRequest{Run: "run"}
	stream := func(afterEach func()) (pages [][]string) {
		require.NoError(t, r.Stream(t.Context(), req.CloneVT(), func(resp *apiv1.ReadFeedResponse) error {
			var ids []string
			for _, result := range resp.Results {
				ids = append(ids, result.Id)
			}
			pages, req.Cursor = append(pages, ids), resp.Cursor
			afterEach()
			return nil
		}))
		return pages
	}
	require.Equal(t, [][]string{nil}, stream(func() {}), "only the first page can be empty")

	want := [][]string{{cells[0].add(entryBytes)}, {cells[0].add(entryBytes)}}
	require.Equal(t, want, stream(func() {}))

	// What this leaves is large. A small entry would make a page by itself if the next were slow to come.
	want = [][]string{{cells[0].add(1)}}
	require.Equal(t, want, stream(func() { cells[0].add(entryBytes) }), "a small page is the last")

	require.Len(t, stream(func() { cells[0].add(entryBytes) }), maxStreamPages)
}

func TestOnlySoManyPausedReadersHoldLaterPages(t *testing.T) {
	r, cells := newCells(t, 1)
	cells[0].add(pageBytes * 2 / 3)
	cells[0].add(pageBytes * 2 / 3)
	// Each reader pauses on its second page, while the next one reads.
	var read func() (paused int)
	read = func() (paused int) {
		pages := 0
		require.NoError(t, r.Stream(t.Context(), &apiv1.ReadFeedRequest{Run: "run"}, func(*apiv1.ReadFeedResponse) error {
			pages++
			if pages == 2 {
				paused = 1 + read()
			}
			return nil
		}))
		require.Positive(t, pages)
		return paused
	}
	require.Equal(t, maxLongStreams, read())
	require.Equal(t, maxLongStreams, read(), "once they have gone")
}

func TestHungCellNeitherBlocksOthersNorLooksEmpty(t *testing.T) {
	r, cells := newCells(t, 2)
	hidden, visible := cells[0].add(1), cells[1].add(1)
	cells[0].hung.Store(true)
	req := &apiv1.ReadFeedRequest{Run: "run"}
	ids, code := drain(t, r, req)
	require.Equal(t, []string{visible}, ids)
	require.Equal(t, apiv1.Error_unavailable, code)
	require.True(t, r.cells.Load().health[0].suspect.Load())

	cells[0].hung.Store(false)
	ids, code = drain(t, r, req)
	require.Equal(t, []string{hidden}, ids)
	require.Zero(t, code)
}

func TestAPageIsCaughtUpOnlyIfNoCellHasMore(t *testing.T) {
	r, cells := newCells(t, 2)
	req := &apiv1.ReadFeedRequest{Run: "run", CatchUp: true}
	next := func() (results int, caughtUp bool) {
		page, err := r.Read(t.Context(), req)
		require.NoError(t, err)
		req.Cursor = page.Cursor
		return len(page.Results), page.CaughtUp
	}
	cells[0].add(pageBytes / 3)
	cells[0].add(pageBytes / 3)
	_, caughtUp := next()
	require.False(t, caughtUp, "one of the two did not fit")
	results, caughtUp := next()
	require.Equal(t, 1, results)
	require.True(t, caughtUp)

	cells[0].hung.Store(true)
	cells[1].add(1)
	_, caughtUp = next()
	require.False(t, caughtUp, "one cell did not answer")
}

func TestASlowCellIsNotStarvedByOneThatAlwaysHasNews(t *testing.T) {
	r, cells := newCells(t, 2)
	slow := cells[0].add(1)
	cells[0].beforeRead.Store(new(func(context.Context) { time.Sleep(cellPatience + time.Second/2) }))
	req := &apiv1.ReadFeedRequest{Run: "run"}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		cells[1].add(1)
		resp, err := r.Read(t.Context(), req)
		require.NoError(t, err)
		if slices.ContainsFunc(resp.Results, func(result *apiv1.Result) bool { return result.Id == slow }) {
			return
		}
		require.True(t, time.Now().Before(deadline), "the slow cell's result never came")
		req.Cursor = resp.Cursor
	}
}

func TestAStoreWithTimeForOneReadStillGivesAPage(t *testing.T) {
	r, cells := newCells(t, 1)
	first := cells[0].add(1)
	for range 100 {
		cells[0].add(1)
	}
	var reads atomic.Int32
	cells[0].beforeRead.Store(new(func(ctx context.Context) {
		reads.Add(1)
		time.Sleep(100 * time.Millisecond)
		if reads.Load() > 1 {
			<-ctx.Done() // those that share it all take too long
		}
	}))
	resp, err := r.Read(t.Context(), &apiv1.ReadFeedRequest{Run: "run"})
	require.NoError(t, err)
	require.Len(t, resp.Results, 1)
	require.Equal(t, first, resp.Results[0].Id)
	require.LessOrEqual(t, reads.Load(), int32(3), "reads that no page will have")
}

func TestDamagedBytesAreNeverReturnedAndTheirResultIsReportedLost(t *testing.T) {
	r, cells := newCells(t, 1)
	want := []string{cells[0].add(9), cells[0].add(9), cells[0].add(9)}
	cells[0].damagedPosition.Store(2)
	resp, err := r.Read(t.Context(), &apiv1.ReadFeedRequest{Run: "run"})
	require.NoError(t, err)
	ids, code := drain(t, r, &apiv1.ReadFeedRequest{Run: "run"})
	require.Zero(t, code)
	require.Equal(t, []string{want[0], want[2]}, ids)
	require.Equal(t, want[1:2], resp.ResultLost)
	require.Equal(t, want[1:2], slices.Compact(cells[0].damage))
	_, err = r.Result(t.Context(), 0, cells[0].entries[1].Results)
	require.Equal(t, apiv1.Error_result_lost, apiv1.ErrorOf(err).GetCode())
	require.False(t, apiv1.ErrorOf(err).Retryable)

	cells[0].damagedPosition.Store(0)
	ids, _ = drain(t, r, &apiv1.ReadFeedRequest{Run: "run"})
	require.Equal(t, want, ids, "once the store is repaired")
	result, err := r.Result(t.Context(), 0, cells[0].entries[1].Results)
	require.NoError(t, err)
	require.Equal(t, want[1], result.Id)
}

func TestAnyDamagedByteOrCutCostsOnlyTheResultsThatItTouches(t *testing.T) {
	req, extent := &nodev1.ShipRequest{}, &nodev1.Extent{}
	for seq := range uint64(3) {
		result, _ := (&apiv1.Result{Id: sandbox.ID{Seq: seq}.String(), Stdout: []byte("output")}).MarshalVT()
		req.Shipments = append(req.Shipments, &nodev1.Shipment{Result: result})
	}
	data, index := segment.Pack([]*nodev1.ShipRequest{req})
	var owners []int // of each byte
	for i, e := range index {
		extent.Incarnations, extent.Seqs, extent.Lengths = append(extent.Incarnations, 0), append(extent.Seqs, uint64(i)), append(extent.Lengths, e.Length)
		owners = append(owners, slices.Repeat([]int{i}, int(e.Length))...)
	}
	data = data[index[0].Offset:]
	all := names(decode(0, extent, nil).damaged)
	for at, owner := range owners {
		flipped := bytes.Clone(data)
		flipped[at] ^= 0x40
		got := decode(0, extent, &nodev1.ReadResponse{Data: flipped})
		require.Equal(t, all[owner:owner+1], names(got.damaged))
		require.Len(t, got.results, 2)
		got = decode(0, extent, &nodev1.ReadResponse{Data: data[:at]})
		require.Equal(t, all[owner:], names(got.damaged))
		require.Len(t, got.results, owner)
	}
	require.Empty(t, decode(1, extent, &nodev1.ReadResponse{Data: data}).results, "intact bytes of other sandboxes")
}

func TestAReaderThatKeepsUpMovesOnInEveryCellAndCostsTheLedgersNothing(t *testing.T) {
	r, cells := newCells(t, 2)
	req := &apiv1.ReadFeedRequest{Run: "run", WaitS: 60}
	read := func() {
		want := cells[0].add(1)
		resp, err := r.Read(t.Context(), req)
		require.NoError(t, err)
		require.Len(t, resp.Results, 1)
		require.Equal(t, want, resp.Results[0].Id)
		req.Cursor = resp.Cursor
	}
	read()
	// Another run's entry, which the reader must get past, or it would one day be told that it had missed it.
	cells[1].skip()
	asked := func() int32 { return cells[0].feeds.Load() + cells[1].feeds.Load() }
	var before int32
	require.Eventually(t, func() bool { // once both tails are under way
		before = asked()
		read()
		at, _ := parseCursor(req, len(cells), 0)
		return at.shards[1].position == 1 && asked() == before
	}, time.Minute, time.Millisecond)
	for range 30 {
		read()
	}
	require.Equal(t, before, asked())
}

func TestABusySchedulerGivesFewerPagesAndFetchesTheirResultsTogether(t *testing.T) {
	const results = 200
	r, cells := newCells(t, 1)
	cells[0].writerLives = true
	r.smallPages.SetLimit(0)
	r.smallPages.SetBurst(0)
	req := &apiv1.ReadFeedRequest{Run: "run", WaitS: 60}
	var want, got []string
	var adding sync.WaitGroup
	adding.Go(func() {
		for range results {
			want = append(want, cells[0].add(1))
			time.Sleep(10 * time.Millisecond)
		}
	})
	pages, began := 0, time.Now()
	for ; len(got) < results; pages++ {
		resp, err := r.Read(t.Context(), req)
		require.NoError(t, err)
		for _, result := range resp.Results {
			got = append(got, result.Id)
		}
		req.Cursor = resp.Cursor
	}
	adding.Wait()
	require.Equal(t, want, got)
	require.LessOrEqual(t, pages, 10+int(time.Since(began)/beatEvery))
	require.Positive(t, cells[0].recalls.Load())
	require.LessOrEqual(t, int(cells[0].recalls.Load()), pages)
}

func TestACursorFromTheFutureIsRefusedBeforeTheFeedReachesIt(t *testing.T) {
	r, _ := newCells(t, 1)
	req := &apiv1.ReadFeedRequest{Run: "run", WaitS: 1}
	resp, err := r.Read(t.Context(), req) // which starts the tail
	require.NoError(t, err)
	req.Cursor = resp.Cursor
	at, err := parseCursor(req, 1, 0)
	require.NoError(t, err)
	at.shards[0].position++
	req.Cursor, req.WaitS = at.String(), 60
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	_, err = r.Read(ctx, req)
	require.Equal(t, apiv1.Error_bad_request, apiv1.ErrorOf(err).GetCode())
}

func TestWaitEndsWithNewsOrWhenTheTimeIsUp(t *testing.T) {
	r, cells := newCells(t, 2)
	began := time.Now()
	resp, err := r.Read(t.Context(), &apiv1.ReadFeedRequest{Run: "run", WaitS: 0.2})
	require.NoError(t, err)
	require.True(t, isEmpty(resp) && time.Since(began) >= 200*time.Millisecond)

	time.AfterFunc(100*time.Millisecond, func() { cells[1].add(1) })
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Second)
	defer cancel()
	resp, err = r.Read(ctx, &apiv1.ReadFeedRequest{Run: "run", WaitS: 60, Cursor: resp.Cursor})
	require.NoError(t, err)
	require.NoError(t, ctx.Err())
	require.Len(t, resp.Results, 1)
}

func TestBadAndExpiredRequests(t *testing.T) {
	r, cells := newCells(t, 1)
	for _, req := range []*apiv1.ReadFeedRequest{{Run: "a/b"}, {Run: "a", WaitS: math.NaN()}, {Run: "a", WaitS: 61}, {Run: "a", Cursor: "?"}} {
		_, code := drain(t, r, req)
		require.Equal(t, apiv1.Error_bad_request, code, fmt.Sprint(req))
	}
	cells[0].expired.Store(true)
	_, code := drain(t, r, &apiv1.ReadFeedRequest{Run: "a", WaitS: 60})
	require.Equal(t, apiv1.Error_expired, code)
}

func TestAReaderReportsTheSoundResultsOfADamagedRun(t *testing.T) {
	reader, cells := newCells(t, 1)
	c := cells[0]
	id := c.add(10)
	c.damage = []string{id}
	_, err := reader.Read(t.Context(), &apiv1.ReadFeedRequest{Run: "run"})
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return slices.Contains(c.sound, id)
	}, time.Minute, time.Millisecond)
}

func TestACursorSaysSinceWhenACellHasGoneUnread(t *testing.T) {
	reader, cells := newCells(t, 2)
	cells[0].add(10)
	cells[1].hung.Store(true)
	page, err := reader.Read(t.Context(), &apiv1.ReadFeedRequest{Run: "run"})
	require.NoError(t, err)
	cells[1].hung.Store(false)
	_, err = reader.Read(t.Context(), &apiv1.ReadFeedRequest{Run: "run", Cursor: page.Cursor})
	require.NoError(t, err)
	for i, c := range cells {
		c.mu.Lock()
		require.Equal(t, i == 1, c.unreadMs >= cellPatience.Milliseconds())
		c.mu.Unlock()
	}
}
