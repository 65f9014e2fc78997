package spool

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/results/shipment"
	"github.com/swarmbox/swarmbox/internal/rpc/rpctest"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/wal/waltest"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	dir = "/spool"
	// patience only turns a hang into a failure.
	patience, poll = time.Minute, 5 * time.Millisecond
)

// A collector takes what it is sent, unless it is told to refuse or hang.
type collector struct {
	nodev1.UnimplementedCollectorServer
	address         string
	refuses, hung   atomic.Bool
	notYet, crowded atomic.Bool
	disowns         atomic.Uint32 // an incarnation
	calls, loaded   atomic.Int32  // all calls, and those that had results
	delay           atomic.Int64
	postpones       atomic.Int32 // results of over so many bytes, if set

	mu          sync.Mutex
	seqs        []uint64
	batches     []int // how many results each had
	hadDeadline bool
}

func newCollector(t *testing.T) *collector {
	c := &collector{}
	c.address = rpctest.Serve(t, &nodev1.Collector_ServiceDesc, c)
	return c
}

func (c *collector) Ship(ctx context.Context, req *nodev1.ShipRequest) (*nodev1.ShipResponse, error) {
	c.loaded.Add(int32(min(len(req.Shipments), 1)))
	c.calls.Add(1)
	refuses := c.refuses.Load()
	time.Sleep(time.Duration(c.delay.Load()))
	if c.hung.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if refuses {
		return nil, sandbox.Unavailable("the store is down")
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	_, hasDeadline := ctx.Deadline()
	c.batches, c.hadDeadline = append(c.batches, len(req.Shipments)), c.hadDeadline || hasDeadline
	var postponed []uint32
	for i, sh := range req.Shipments {
		if most := int(c.postpones.Load()); most > 0 && len(sh.Result) > most {
			postponed = append(postponed, uint32(i))
			continue
		}
		if !bytes.HasPrefix(sh.Result, label(sh.Exit.Seq)) {
			panic("a result came with the wrong exit")
		}
		c.seqs = append(c.seqs, sh.Exit.Seq)
	}
	return &nodev1.ShipResponse{
		Postponed: postponed,
		NotYet:    len(req.Shipments) == 0 && c.notYet.Load(), Crowded: c.crowded.Load(), RefusedIncarnations: []uint32{c.disowns.Load()}[:min(1, c.disowns.Load())],
	}, nil
}

func (c *collector) got() []uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.seqs)
}

func label(seq uint64) []byte { return fmt.Appendf(nil, "result %d.", seq) }

func open(t *testing.T, disk *waltest.Disk) *Spool {
	s, err := Open(disk, dir)
	require.NoError(t, err)
	t.Cleanup(s.Close)
	return s
}

// record returns a channel that is closed once the result is recorded.
func record(s *Spool, seq uint64, bytes int) <-chan struct{} {
	done := make(chan struct{})
	result := append(label(seq), make([]byte, bytes)...)
	s.Record(&nodev1.Shipment{Incarnation: 7, Exit: &nodev1.Change{Seq: seq}, Result: result}, func() { close(done) })
	return done
}

// ship starts shipping, and returns a function that stops it and lists what was unreadable.
func ship(t *testing.T, s *Spool, collectors ...string) (stop func() []uint64) {
	ctx, cancel := context.WithCancel(t.Context())
	var unreadable []uint64
	var running sync.WaitGroup
	to := Shipping{
		Worker: "worker", Peers: rpctest.Peers(t), Collectors: func() (uint64, []string) { return 0, collectors },
		Unreadable: func(_ uint32, exit *nodev1.Change) { unreadable = append(unreadable, exit.Seq) },
	}
	running.Go(func() { s.Ship(ctx, to) })
	t.Cleanup(running.Wait)
	return func() []uint64 { cancel(); running.Wait(); return unreadable }
}

func awaitShipped(t *testing.T, s *Spool) {
	require.Eventually(t, func() bool { return s.Bytes() == 0 }, patience, poll)
}

func corrupt(disk *waltest.Disk, seq uint64) {
	names, _ := disk.List(dir)
	for _, name := range names {
		disk.Edit(filepath.Join(dir, name), func(b []byte) []byte {
			return bytes.Replace(b, label(seq), bytes.ToUpper(label(seq)), 1)
		})
	}
}

func TestBacklogSurvivesPowerLossAndIsDeletedOnlyOnceAcknowledged(t *testing.T) {
	disk, c := waltest.NewDisk(1), newCollector(t)
	c.refuses.Store(true)
	s := open(t, disk)
	var want []uint64
	for seq, bytes := range []int{0, 20 << 10, 3 << 20, 3 << 20, sandbox.MaxResultBytes, 1, 3 << 20, 100} {
		<-record(s, uint64(seq), bytes)
		want = append(want, uint64(seq))
	}
	stop := ship(t, s, c.address)
	require.Eventually(t, func() bool { return c.calls.Load() >= 4 }, patience, poll)
	stop()
	require.EqualValues(t, 1, c.loaded.Load(), "after a refusal, it asks before it sends")

	disk = disk.PowerLoss()
	s = open(t, disk)
	require.Greater(t, s.Bytes(), int64(25<<20))
	c.refuses.Store(false)
	stop = ship(t, s, c.address)
	awaitShipped(t, s)
	require.Empty(t, stop())
	require.Equal(t, want, c.got())
	names, _ := disk.List(dir)
	require.Empty(t, names)
}

func TestABacklogIsSentOnlyInTheWorkersTurns(t *testing.T) {
	c, s := newCollector(t), open(t, waltest.NewDisk(1))
	c.refuses.Store(true)
	c.notYet.Store(true)
	for seq := range uint64(3) {
		<-record(s, seq, fullBatchBytes)
	}
	ship(t, s, c.address)
	require.Eventually(t, func() bool { return c.calls.Load() >= 2 }, patience, poll)
	c.refuses.Store(false)
	require.Eventually(t, func() bool { return c.calls.Load() >= 20 }, patience, poll)
	require.Empty(t, c.got())
	c.notYet.Store(false)
	awaitShipped(t, s)
	require.Equal(t, []uint64{0, 1, 2}, c.got())
}

func TestResultsLingerOnlyWhileTheCollectorIsCrowded(t *testing.T) {
	c, s := newCollector(t), open(t, waltest.NewDisk(1))
	var lingers atomic.Int32
	var running sync.WaitGroup
	to := Shipping{
		Peers: rpctest.Peers(t), Collectors: func() (uint64, []string) { return 0, []string{c.address} },
		Linger: func() time.Duration { lingers.Add(1); return 0 },
	}
	running.Go(func() { s.Ship(t.Context(), to) })
	t.Cleanup(running.Wait)
	for seq, want := range []int32{0, 0, 1, 1} {
		c.crowded.Store(seq == 1)
		<-record(s, uint64(seq), 0)
		awaitShipped(t, s)
		require.Equal(t, want, lingers.Load())
	}
}

func TestLoneResultsAreRecordedPromptlyAndCrowdsShareTheirSyncs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(t, waltest.NewDisk(1))
		began := time.Now()
		for seq := range uint64(100) {
			<-record(s, seq, 0)
		}
		require.LessOrEqual(t, time.Since(began), 100*shipment.LoneEvery)

		syncs := map[time.Time]bool{}
		for range 1000 {
			s.Record(&nodev1.Shipment{Exit: &nodev1.Change{}}, func() { syncs[time.Now()] = true })
			time.Sleep(10 * time.Millisecond)
		}
		s.Close()
		require.LessOrEqual(t, len(syncs), 10*syncsPerS+syncBurst)
	})
}

func TestManySmallResultsGoInBoundedBatches(t *testing.T) {
	c, s := newCollector(t), open(t, waltest.NewDisk(1))
	var want []uint64
	for seq := range uint64(2 * shipment.SegmentResults) {
		record(s, seq, 0)
		want = append(want, seq)
	}
	<-record(s, 1<<40, 0)
	stop := ship(t, s, c.address)
	awaitShipped(t, s)
	require.Empty(t, stop())
	require.Equal(t, append(want, 1<<40), c.got())
	require.EqualValues(t, 3, c.loaded.Load())
}

func TestFailsOverFromDeadAndHungCollectors(t *testing.T) {
	a, b := newCollector(t), newCollector(t)
	s := open(t, waltest.NewDisk(1))
	ship(t, s, rpctest.Dead, a.address, b.address)
	<-record(s, 1, 0)
	awaitShipped(t, s)
	if len(a.got()) == 0 {
		a, b = b, a
	}
	a.hung.Store(true)
	<-record(s, 2, 0)
	awaitShipped(t, s)
	require.Equal(t, [][]uint64{{1}, {2}}, [][]uint64{a.got(), b.got()})
}

func TestShipsOnlyWhatIsRecorded(t *testing.T) {
	disk, c := waltest.NewDisk(1), newCollector(t)
	s := open(t, disk)
	<-record(s, 1, 0)
	disk.SetFailing(true)
	second := record(s, 2, 0)
	ship(t, s, c.address)
	require.Eventually(t, func() bool { return len(c.got()) > 0 && !s.Healthy() }, patience, poll)
	require.Equal(t, []uint64{1}, c.got())
	disk.SetFailing(false)
	<-second
	awaitShipped(t, s)
	require.Equal(t, []uint64{1, 2}, c.got())
}

func TestShippingMakesRoomOnAFullDisk(t *testing.T) {
	disk, c := waltest.NewDisk(1), newCollector(t)
	disk.SetFreeBytes(100 << 10)
	s := open(t, disk)
	<-record(s, 1, 60<<10)
	second := record(s, 2, 60<<10)
	ship(t, s, c.address)
	<-second
	awaitShipped(t, s)
	require.Equal(t, []uint64{1, 2}, c.got())
}

func TestCorruptResultIsReportedAndTheRestAreShipped(t *testing.T) {
	disk, c := waltest.NewDisk(1), newCollector(t)
	s := open(t, disk)
	for seq := range uint64(5) {
		<-record(s, seq, 100)
	}
	corrupt(disk, 1)
	corrupt(disk, 4)
	stop := ship(t, s, c.address)
	awaitShipped(t, s)
	require.Equal(t, []uint64{1, 4}, stop())
	require.Equal(t, []uint64{0, 2, 3}, c.got())
}

func TestRestartKeepsWhatFollowsAHoleInTheLastWrite(t *testing.T) {
	disk, c := waltest.NewDisk(1), newCollector(t)
	s := open(t, disk)
	disk.SetFailing(true) // so that none is appended after another was synced
	record(s, 1, 100)
	record(s, 2, 100)
	last := record(s, 3, 100)
	disk.SetFailing(false)
	<-last
	corrupt(disk, 2)

	s = open(t, disk.PowerLoss())
	ship(t, s, c.address)
	awaitShipped(t, s)
	require.Equal(t, []uint64{1, 3}, c.got())
}

func TestFullDiskDelaysRecordsAndHealsByItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := waltest.NewDisk(1)
		s := open(t, disk)
		healthy := func() bool {
			time.Sleep(time.Second)
			s.Healthy() // it answers from its last look, and starts another
			synctest.Wait()
			return s.Healthy()
		}
		require.True(t, healthy())
		disk.SetFreeBytes(1000)
		require.False(t, healthy())

		done := record(s, 1, 2000)
		require.False(t, healthy() || s.Stalled())
		time.Sleep(time.Hour)
		require.True(t, s.Stalled())
		select {
		case <-done:
			t.Fatal("recorded on a full disk")
		default:
		}

		disk.SetFreeBytes(1 << 30)
		<-done
		require.True(t, healthy() && !s.Stalled())
		require.Equal(t, s.Bytes(), open(t, disk.PowerLoss()).Bytes())
	})
}

func TestRouteSpreadsWorkersAndBringsThemHome(t *testing.T) {
	collectors, now := []string{"a", "b"}, time.Now()
	homes := map[string]int{}
	for i := range 1000 {
		r := newRoute(fmt.Sprint("worker-", i), env.Env{})
		home, _ := r.pick(collectors, now)
		homes[home]++
		require.LessOrEqual(t, r.failed(now), minBackoff)
		away, _ := r.pick(collectors, now)
		later, _ := r.pick(collectors, now.Add(2*goHomeAfter))
		require.True(t, away != home && later == home)
	}
	require.InDelta(t, 500, homes["a"], 60)
}

func TestResultsThatTheLedgerRefusesAreKeptAndCanBeShippedAgain(t *testing.T) {
	disk, c := waltest.NewDisk(1), newCollector(t)
	c.disowns.Store(6)
	s := open(t, disk)
	s.Record(&nodev1.Shipment{Incarnation: 6, Exit: &nodev1.Change{Seq: 1}, Result: label(1)}, func() {})
	<-record(s, 2, 10)
	stop := ship(t, s, c.address)
	awaitShipped(t, s)
	stop()

	refused, err := Open(disk.PowerLoss(), dir+RefusedSuffix)
	require.NoError(t, err)
	defer refused.Close()
	again := newCollector(t)
	defer ship(t, refused, again.address)()
	awaitShipped(t, refused)
	require.Equal(t, []uint64{1}, again.got())
}

func TestRefusedResultsAreOfferedAgainAfterEachJoin(t *testing.T) {
	disk, c := waltest.NewDisk(1), newCollector(t)
	c.disowns.Store(7)
	s := open(t, disk)
	<-record(s, 1, 10)
	joinAndShip := func(s *Spool, c *collector) {
		s.Joined(8)
		require.True(t, s.HasEarlier())
		defer ship(t, s, c.address)()
		require.Eventually(t, func() bool { return !s.HasEarlier() }, patience, poll)
	}
	joinAndShip(s, c)
	require.True(t, s.HasRefused())

	disk = disk.PowerLoss()
	s = open(t, disk)
	joinAndShip(s, c)
	require.True(t, s.HasRefused(), "it is still refused")

	taker := newCollector(t)
	joinAndShip(s, taker)
	require.Contains(t, taker.got(), uint64(1))
	require.False(t, s.HasRefused())
	left, err := disk.List(dir + RefusedSuffix)
	require.NoError(t, err)
	require.Empty(t, left)
}

func TestALargeResultIsShippedAloneAndWithNoDeadline(t *testing.T) {
	c, s := newCollector(t), open(t, waltest.NewDisk(1))
	for seq, bytes := range []int{1, 4 << 20, sandbox.MaxResultBytes, 1, 1} {
		<-record(s, uint64(seq), bytes)
	}
	stop := ship(t, s, c.address)
	awaitShipped(t, s)
	require.Empty(t, stop())
	c.mu.Lock()
	defer c.mu.Unlock()
	require.Equal(t, 2, slices.Max(c.batches))
	require.False(t, c.hadDeadline, "a narrow link or a slow store can need any time")
}

func TestAPostponedResultBlocksNoOtherAndIsKept(t *testing.T) {
	disk, c := waltest.NewDisk(1), newCollector(t)
	c.postpones.Store(1 << 20)
	s := open(t, disk)
	<-record(s, 1, 6<<20)
	<-record(s, 2, 10)
	s.Joined(8)
	stop := ship(t, s, c.address)
	require.Eventually(t, func() bool { return slices.Contains(c.got(), 2) }, patience, poll)
	require.Empty(t, stop())
	require.True(t, s.HasEarlier())

	c.postpones.Store(0)
	s = open(t, disk.PowerLoss())
	ship(t, s, c.address)
	awaitShipped(t, s)
	require.Contains(t, c.got(), uint64(1))
}

func TestAPostponedResultNeedsNoRoomAndKeepsOnlyItsOwnFile(t *testing.T) {
	for _, restart := range []bool{false, true} {
		disk, c := waltest.NewDisk(1), newCollector(t)
		c.postpones.Store(1 << 20)
		s := open(t, disk)
		<-record(s, 1, 6<<20)
		want := []uint64{1}
		for seq := uint64(2); seq < 12; seq++ {
			<-record(s, seq, 1<<20-100)
			want = append(want, seq)
		}
		disk.SetFreeBytes(0)
		s.checkFree()
		s.Joined(8)
		stop := ship(t, s, c.address)
		require.Eventually(t, func() bool {
			names, _ := disk.List(dir)
			return len(c.got()) == len(want)-1 && len(names) == 1
		}, patience, poll)
		require.True(t, s.HasEarlier())
		require.GreaterOrEqual(t, s.Bytes(), int64(6<<20))

		if restart {
			require.Empty(t, stop())
			s = open(t, disk.PowerLoss())
			stop = ship(t, s, c.address)
		}
		c.postpones.Store(0)
		awaitShipped(t, s)
		require.ElementsMatch(t, want, c.got())
		require.Empty(t, stop())
	}
}

func TestPostponedResultsAreSentAgainAloneAndReportedIfDamaged(t *testing.T) {
	disk, c := waltest.NewDisk(1), newCollector(t)
	c.postpones.Store(100)
	s := open(t, disk)
	for seq, bytes := range []int{200, 10, 200, 10, 200} {
		<-record(s, uint64(seq), bytes)
	}
	stop := ship(t, s, c.address)
	require.Eventually(t, func() bool { return len(c.got()) == 2 }, patience, poll)
	corrupt(disk, 2)
	require.Eventually(t, func() bool { return len(s.postponedPositions()) == 2 }, patience, poll)
	c.postpones.Store(0)
	awaitShipped(t, s)
	require.Equal(t, []uint64{1, 3, 0, 4}, c.got())
	require.Equal(t, []uint64{2}, stop())
}

func TestARefusedResultThatCannotBeSetAsideBlocksNoOther(t *testing.T) {
	disk, c := waltest.NewDisk(1), newCollector(t)
	c.disowns.Store(7)
	s := open(t, disk)
	<-record(s, 1, 6<<20)
	<-record(s, 2, 10)
	disk.SetFreeBytes(0)
	ship(t, s, c.address)
	require.Eventually(t, func() bool { return slices.Contains(c.got(), 2) }, patience, poll)
	require.Greater(t, s.Bytes(), int64(6<<20))
}

func TestATurnIsWaitedForOnASlowLink(t *testing.T) {
	c, s := newCollector(t), open(t, waltest.NewDisk(1))
	c.refuses.Store(true)
	<-record(s, 1, 0)
	ship(t, s, c.address)
	require.Eventually(t, func() bool { return c.calls.Load() >= 2 }, patience, poll)
	c.delay.Store(int64(minTurnTimeout + 100*time.Millisecond))
	c.refuses.Store(false)
	awaitShipped(t, s)
}
