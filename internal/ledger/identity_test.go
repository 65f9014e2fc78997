package ledger

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/ledger/raftlog"
	"github.com/swarmbox/swarmbox/internal/ledger/state"
	"github.com/swarmbox/swarmbox/internal/topology"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const testFounding = 0xf0

var newID, earlierID = nodev1.NewCellID(testFounding, 1), nodev1.NewCellID(testFounding-1, 1)

// A loneLog is a group of one replica that commits at once, with an operator who consents when told to.
type loneLog struct {
	Log
	machine raftlog.Machine

	generation      atomic.Uint64 // less one
	mu              sync.Mutex
	asked, accepted string
}

func (l *loneLog) Generation() uint64                        { return l.generation.Load() + 1 }
func (*loneLog) Founding() uint64                            { return testFounding }
func (*loneLog) Leader() (int, bool)                         { return 0, true }
func (*loneLog) Ready() error                                { return nil }
func (*loneLog) Unapplied(context.Context) ([][]byte, error) { return nil, nil }

func (*loneLog) Barrier(context.Context) error { return nil }

func (l *loneLog) Append(_ context.Context, entry []byte) error {
	l.machine.Apply(entry)
	return nil
}

func (l *loneLog) AskConsent(loss raftlog.Loss) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.asked = loss.Name
	return l.asked != "" && l.asked == l.accepted
}

// A loneLedger needs synctest's time.
type loneLedger struct {
	*ledger
	*loneLog
	t *testing.T
}

func startLoneLedger(t *testing.T, cfg Config, checkpoint []byte) loneLedger {
	log := &loneLog{}
	cfg.Logger, cfg.Ledgers = slog.New(slog.DiscardHandler), topology.Ledgers{{"a:1"}}
	l := newLedger(t.Context(), cfg, func(m raftlog.Machine) Log {
		log.machine = m
		return log
	})
	if checkpoint != nil {
		require.NoError(t, l.Restore(checkpoint))
	}
	go l.doChores(t.Context())
	go l.checkRetentions(t.Context())
	go l.keepMap(t.Context())
	return loneLedger{l, log, t}
}

func (l loneLedger) offer(collector string, ids ...string) {
	_, err := l.Announce(l.t.Context(), &nodev1.AnnounceRequest{Address: collector, StoredCellIds: ids})
	require.NoError(l.t, err)
}

// init does what `swarmbox init` and a collector do for a new cell.
func (l loneLedger) init() {
	l.announce(&nodev1.AnnounceRequest{Address: "c", StoreSearched: true})
	_, err := l.Found(l.t.Context(), &nodev1.FoundRequest{Founding: testFounding})
	require.NoError(l.t, err)
	l.offer("c", newID)
}

// consent accepts the loss that the replica has found.
func (l loneLedger) consent() {
	l.loneLog.mu.Lock()
	l.accepted = l.asked
	l.loneLog.mu.Unlock()
	time.Sleep(time.Second)
}

func (l loneLedger) call(method string, request any, handler grpc.UnaryHandler) (any, error) {
	return l.admit(nil)(l.t.Context(), request, &grpc.UnaryServerInfo{FullMethod: method}, handler)
}

func (l loneLedger) join(req *nodev1.JoinRequest) (*nodev1.JoinResponse, error) {
	return l.joinAs("w", req)
}

func (l loneLedger) joinAs(name string, req *nodev1.JoinRequest) (*nodev1.JoinResponse, error) {
	req.Worker = &nodev1.WorkerInfo{Name: name, Address: name}
	resp, err := l.call(nodev1.Ledger_Join_FullMethodName, req, func(ctx context.Context, _ any) (any, error) { return l.Join(ctx, req) })
	joined, _ := resp.(*nodev1.JoinResponse)
	return joined, err
}

func (l loneLedger) read() error {
	return l.admits(nodev1.Ledger_Feed_FullMethodName)
}

func (l loneLedger) admits(method string) error {
	_, err := l.call(method, nil, func(context.Context, any) (any, error) { return nil, nil })
	return err
}

// found makes a first start, with one worker.
func (l loneLedger) found() *nodev1.JoinResponse {
	l.init()
	l.requireServes("")
	joined, err := l.join(&nodev1.JoinRequest{})
	require.NoError(l.t, err)
	return joined
}

func (l loneLedger) announce(req *nodev1.AnnounceRequest) {
	_, err := l.Announce(l.t.Context(), req)
	require.NoError(l.t, err)
}

// requireServes waits for the replica's chores, and then tries a call. If why is not empty, that and a read must be refused for this reason.
func (l loneLedger) requireServes(why string) {
	l.t.Helper()
	time.Sleep(time.Second)
	err := l.admits(nodev1.Ledger_Commit_FullMethodName)
	if why == "" {
		require.NoError(l.t, err)
		require.NoError(l.t, l.ready())
		return
	}
	require.ErrorContains(l.t, err, why)
	require.ErrorContains(l.t, l.read(), why)
	require.True(l.t, apiv1.ErrorOf(err).Retryable)
	require.ErrorContains(l.t, l.ready(), why)
}

func TestAnEmptyLedgerServesOnlyOnceItIsFounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := startLoneLedger(t, Config{}, nil)
		l.requireServes("waits for a collector")
		l.announce(&nodev1.AnnounceRequest{Address: "c", StoreSearched: true})
		time.Sleep(time.Hour)
		l.requireServes("waits for `swarmbox init`")
		l.offer("c", newID) // an init that was cut short has left this
		l.requireServes("waits for `swarmbox init`")
		l.init()
		l.requireServes("")
	})
}

func TestAnEmptyLedgerWhoseStoreHasACellNeedsConsent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := startLoneLedger(t, Config{}, nil)
		l.offer("c", earlierID)
		l.offer("one whose mount is missing", newID)
		l.requireServes("belongs to the cell " + earlierID)
		_, err := l.join(&nodev1.JoinRequest{})
		require.Error(t, err)

		l.consent()
		l.markIn(new([]uint64))
		joined, err := l.join(&nodev1.JoinRequest{CellId: earlierID})
		require.NoError(t, err)
		require.Equal(t, earlierID, joined.CellId)
		l.requireServes("")
	})
}

func TestAStoreWithTwoCellIDsWaitsForAWorkerToNameOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := startLoneLedger(t, Config{}, nil)
		l.offer("c", nodev1.NewCellID(1, 1), earlierID)
		l.requireServes("has the cell IDs")
		_, _ = l.join(&nodev1.JoinRequest{CellId: earlierID})
		l.requireServes("belongs to the cell " + earlierID)
	})
}

func TestACellThatNoWorkerHasJoinedSaysNothingOfItsHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := startLoneLedger(t, Config{}, nil)
		l.init()
		l.requireServes("")
		time.Sleep(time.Hour)
		for _, method := range []string{"Feed", "Tail", "Status", "List", "ListRuns", "Audit"} {
			require.ErrorContains(t, l.admits("/"+nodev1.Ledger_ServiceDesc.ServiceName+"/"+method), "no worker has joined")
		}
		l.found()
		require.NoError(t, l.read())
	})
}

func TestANewCellDoesNotServeWhileItHearsAsManyOfAnotherCellsWorkers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := startLoneLedger(t, Config{}, nil)
		l.init()
		l.requireServes("")
		hearStranger := func() {
			_, err := l.joinAs("old", &nodev1.JoinRequest{CellId: earlierID})
			require.ErrorContains(t, err, earlierID)
			require.ErrorContains(t, err, newID)
		}
		for i, name := range []string{"a", "a", "b"} {
			hearStranger()
			l.requireServes("may both be missing")
			_, err := l.joinAs(name, &nodev1.JoinRequest{Nonce: uint64(i)})
			require.NoError(t, err)
		}
		hearStranger()
		l.requireServes("")
		require.NoError(t, l.read())
	})
}

func TestAWorkerThatComesWhileTheLogIsReplayedIsNoStranger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old := startLoneLedger(t, Config{}, nil)
		old.leave("w", old.found())
		l := startLoneLedger(t, Config{}, nil)
		time.Sleep(time.Second)
		_, err := l.join(&nodev1.JoinRequest{CellId: newID})
		require.Error(t, err)
		require.NoError(t, l.Restore(old.Snapshot()))
		l.announce(&nodev1.AnnounceRequest{StoreReceiptRead: true})
		time.Sleep(2 * time.Second)
		l.requireServes("")
	})
}

func TestANewCellDoesNotServeWhileACollectorHasAnEarlierCellsStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := startLoneLedger(t, Config{}, nil)
		l.found()
		l.announce(&nodev1.AnnounceRequest{OtherCellId: earlierID})
		l.requireServes("store belongs to the cell " + earlierID)
		time.Sleep(collectorSilence)
		l.requireServes("")
	})
}

func TestARestoredLedgerStopsForAReceiptUntilAnOperatorConsents(t *testing.T) {
	for name, show := range map[string]func(loneLedger, *nodev1.JoinResponse) error{
		"in a join": func(l loneLedger, joined *nodev1.JoinResponse) error {
			_, err := l.join(&nodev1.JoinRequest{Nonce: 1, Receipt: joined.Receipt})
			return err
		},
		"from a collector": func(l loneLedger, joined *nodev1.JoinResponse) error {
			_, _ = l.Announce(l.t.Context(), &nodev1.AnnounceRequest{Receipts: [][]byte{nil, joined.Receipt}})
			time.Sleep(time.Second)
			return l.refusal("")
		},
		"in a publish": func(l loneLedger, joined *nodev1.JoinResponse) error {
			_, err := l.Publish(l.t.Context(), &nodev1.PublishRequest{Incarnation: joined.Incarnation, Name: "w", Number: 1, Receipt: joined.Receipt})
			return err
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			old := startLoneLedger(t, Config{}, nil)
			old.init()
			old.requireServes("")
			backup := old.Snapshot()
			joined, err := old.join(&nodev1.JoinRequest{})
			require.NoError(t, err)
			require.NoError(t, show(startLoneLedger(t, Config{}, old.Snapshot()), joined), "%s, after a mere restart", name)

			l := startLoneLedger(t, Config{}, backup)
			require.Error(t, show(l, joined), name)
			l.requireServes("rolled back")
			l.consent()
			l.markIn(new([]uint64))
			require.NotEqual(t, joined.Panel.Life, peek(l.ledger, (*state.State).Life))
			require.NoError(t, show(l, joined), name)
		})
	}
}

func TestALedgerFromBeforeARebuildStopsUntilAnOperatorConsents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := startLoneLedger(t, Config{}, nil)
		l.init()
		l.requireServes("")
		const earlier, later = 0xea, 0x1a
		own := l.log.Founding()
		list := func(under uint64, foundings ...uint64) {
			_, _ = l.Announce(t.Context(), &nodev1.AnnounceRequest{ListedUnder: under, StoredFoundings: foundings})
			time.Sleep(time.Second)
		}
		list(own, own, earlier)
		list(own, own)
		list(later, later)
		l.requireServes("")

		list(own, own, earlier, later)
		l.requireServes("rolled back")
		l.consent()
		mark := peek(l.ledger, (*state.State).StoreMark)
		list(mark, mark, own, earlier, later)
		l.requireServes("")
	})
}

// The cell is rebuilt, goes back to its first disks with a consent, and then gets the rebuilt ones again.
func TestDisksThatWereGivenUpForEarlierOnesStopToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const other = 0xea
		marks := []uint64{testFounding}
		announce := func(l loneLedger) { // as a collector does
			resp, err := l.Announce(t.Context(), &nodev1.AnnounceRequest{})
			require.NoError(t, err)
			own := cmp.Or(resp.StoreMark, resp.Founding)
			marks = append(marks, own)
			l.announce(&nodev1.AnnounceRequest{ListedUnder: own, StoredFoundings: marks, StoreReceiptRead: true})
			time.Sleep(time.Second)
		}
		first, rebuilt := startLoneLedger(t, Config{}, nil), startLoneLedger(t, Config{}, nil)
		first.found()
		announce(first)
		marks = append(marks, other)
		rebuilt.found()
		announce(rebuilt)

		announce(first)
		first.requireServes("rolled back")
		first.consent()
		announce(first)
		first.requireServes("")
		announce(rebuilt)
		rebuilt.requireServes("rolled back")
	})
}

func TestDisksFromBeforeARebuildAnswerNothingForAWorkerOfTheRebuiltCell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old := startLoneLedger(t, Config{}, nil)
		own, later := old.found(), startLoneLedger(t, Config{}, nil).found()
		l := startLoneLedger(t, Config{}, old.Snapshot())
		time.Sleep(time.Second)
		_, _ = l.Publish(t.Context(), &nodev1.PublishRequest{Incarnation: own.Incarnation - 1, Name: "w", Receipt: later.Receipt})
		_, err := l.join(&nodev1.JoinRequest{Nonce: 1, CellId: newID, Receipt: later.Receipt})
		require.ErrorContains(t, err, "before a rebuild", "or the worker would give its keys up for this ledger's panel")
		require.ErrorContains(t, l.read(), "rolled back")
	})
}

func TestARebuiltLedgerTakesTheWorkersOfItsEarlierDisks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		join := &nodev1.JoinRequest{Nonce: 1, CellId: newID, Receipt: startLoneLedger(t, Config{}, nil).found().Receipt}
		rebuilt := startLoneLedger(t, Config{}, nil)
		own := rebuilt.found()
		joined, err := rebuilt.join(join.CloneVT())
		require.NoError(t, err, "it has only just been founded, so it is the latest")
		rebuilt.leave("w", own)
		rebuilt.leave("w", joined)

		restarted := startLoneLedger(t, Config{}, rebuilt.Snapshot())
		time.Sleep(time.Second)
		restarted.announce(&nodev1.AnnounceRequest{StoreReceiptRead: true})
		_, err = restarted.joinAs("away", join)
		require.NoError(t, err)
	})
}

func TestARestartedLedgerLetsItsWorkersSpeakBeforeItAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old := startLoneLedger(t, Config{}, nil)
		joined := old.found()

		heard := startLoneLedger(t, Config{}, old.Snapshot())
		time.Sleep(time.Second)
		require.Error(t, heard.read())
		_, err := heard.join(&nodev1.JoinRequest{CellId: newID, Receipt: joined.Receipt})
		require.NoError(t, err)
		require.NoError(t, heard.read())
	})
}

func TestARestartedLedgerGivesUpNoWorkerUntilItKnowsThatItWasNotRolledBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old := startLoneLedger(t, Config{}, nil)
		joined := old.found()
		_, err := old.joinAs("gone", &nodev1.JoinRequest{Nonce: 1})
		require.NoError(t, err)
		l := startLoneLedger(t, Config{}, old.Snapshot())
		l.announce(&nodev1.AnnounceRequest{StoreReceiptRead: true})
		time.Sleep(time.Minute)
		require.Equal(t, 2, peek(l.ledger, (*state.State).Workers), "their sandboxes may have exited in entries that this disk lacks")
		_, err = l.join(&nodev1.JoinRequest{Nonce: 2, Receipt: joined.Receipt})
		require.NoError(t, err)
		time.Sleep(2 * choresEvery)
		require.Equal(t, 1, peek(l.ledger, (*state.State).Workers), "only the new incarnation is left")
	})
}

func TestARestartedLedgerConfirmsNoResultUntilItKnowsThatItWasNotRolledBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old := startLoneLedger(t, Config{}, nil)
		old.leave("w", old.found())
		l := startLoneLedger(t, Config{}, old.Snapshot())
		time.Sleep(time.Minute)
		require.Error(t, l.admits(nodev1.Ledger_Commit_FullMethodName), "the latest disks may come back, and would lack the segment")
		l.announce(&nodev1.AnnounceRequest{StoreReceiptRead: true})
		require.NoError(t, l.admits(nodev1.Ledger_Commit_FullMethodName))
	})
}

func TestOnlyAReplicaThatNamesTheRetentionChangesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old := startLoneLedger(t, Config{Retention: time.Hour}, nil)
		old.init()
		old.requireServes("")
		for replaced, want := range map[time.Duration]time.Duration{0: time.Hour, 2 * time.Hour: time.Hour, time.Hour: time.Minute} {
			l := startLoneLedger(t, Config{Retention: time.Minute, ReplacedRetention: replaced}, old.Snapshot())
			time.Sleep(2 * checkRetentionsEvery)
			require.Equal(t, want, peek(l.ledger, (*state.State).Retention))
		}
	})
}

func TestDisksFromBeforeTheCellWasFoundedNeedConsent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := startLoneLedger(t, Config{}, nil)
		l.announce(&nodev1.AnnounceRequest{StoredCellIds: []string{newID}, StoreSearched: true, StoreHasServed: true})
		_, err := l.Found(t.Context(), &nodev1.FoundRequest{Founding: testFounding})
		require.Error(t, err)
		l.requireServes("accept-loss")
		l.consent()
		require.True(t, peek(l.ledger, (*state.State).FollowsALoss))
	})
}
