package ledger

import (
	"cmp"
	"context"
	"log/slog"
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

// rebuildSlowly returns a rebuilt cell that has a worker, and has outlasted every timer without reading any of its store.
func rebuildSlowly(t *testing.T) loneLedger {
	l := startLoneLedger(t, Config{Retention: 15 * time.Minute}, nil)
	l.offer("c", earlierID)
	time.Sleep(time.Second)
	l.consent()
	l.markIn(new([]uint64))
	_, err := l.join(&nodev1.JoinRequest{})
	require.NoError(t, err)
	time.Sleep(10 * time.Minute)
	return l
}

func (l loneLedger) readStore(part *nodev1.ReindexRequest) {
	part.Life = peek(l.ledger, (*state.State).Life)
	_, err := l.Reindex(l.t.Context(), part)
	require.NoError(l.t, err)
	time.Sleep(time.Second)
}

type ignoredChunks struct {
	grpc.ServerStream
	ctx context.Context
}

func (s ignoredChunks) Context() context.Context   { return s.ctx }
func (ignoredChunks) Send(*nodev1.CopyChunk) error { return nil }

func (l loneLedger) givesKeys() bool {
	return l.Bindings(&nodev1.BindingsRequest{Published: true}, ignoredChunks{ctx: l.t.Context()}) == nil
}

func TestARebuiltCellGivesEachAnswerOnlyOnceItHasReadWhatThatRestsOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, ctx := rebuildSlowly(t), t.Context()
		answers := func() (given []string) {
			note := func(what string, answered bool) {
				if answered {
					given = append(given, what)
				}
			}
			note("digest's map", l.digest().Map != nil)
			_, err := l.ReadMap(ctx, &nodev1.MapNews{OnlyIfCurrent: true})
			note("map", err == nil)
			note("keys", l.givesKeys())
			_, err = l.Feed(ctx, &nodev1.FeedRequest{Run: "r"})
			note("feed", err == nil)
			tail, tailErr := l.Tail(ctx, &nodev1.TailRequest{})
			runs, runsErr := l.ListRuns(ctx, &apiv1.ListRunsRequest{})
			require.NoError(t, cmp.Or(tailErr, runsErr))
			note("tail", !tail.More)
			note("counts", !runs.GetStale())
			return given
		}
		require.Empty(t, answers())
		l.readStore(&nodev1.ReindexRequest{NotesRead: true})
		require.Equal(t, []string{"digest's map", "map"}, answers())
		l.readStore(&nodev1.ReindexRequest{RecentRead: true})
		require.Equal(t, []string{"digest's map", "map", "keys"}, answers())
		l.readStore(&nodev1.ReindexRequest{Done: true})
		require.Equal(t, []string{"digest's map", "map", "keys", "feed", "tail", "counts"}, answers())
	})
}

func TestKeysWaitForAnUnreadableSegment(t *testing.T) {
	for name, end := range map[string]func(loneLedger){
		"until it is read":  func(l loneLedger) { l.readStore(&nodev1.ReindexRequest{RecentRead: true}) },
		"until they expire": func(l loneLedger) { time.Sleep(peek(l.ledger, (*state.State).Retention)) },
		"until an operator gives them up": func(l loneLedger) {
			_, err := l.AcceptKeyLoss(l.t.Context(), nil)
			require.NoError(l.t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l := rebuildSlowly(t)
				l.readStore(&nodev1.ReindexRequest{NotesRead: true, DoneInPart: true})
				require.False(t, l.givesKeys())
				end(l)
				require.True(t, l.givesKeys())
			})
		})
	}
}

func TestALateCallAcceptsNoLaterLossOfKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		late := &apiv1.AcceptKeyLossRequest{BeganUs: time.Now().UnixMicro()}
		l := rebuildSlowly(t)
		l.readStore(&nodev1.ReindexRequest{NotesRead: true, DoneInPart: true})
		_, err := l.AcceptKeyLoss(t.Context(), late)
		require.Equal(t, apiv1.Error_conflict, apiv1.ErrorOf(err).GetCode())
		require.False(t, l.givesKeys())

		_, err = l.AcceptKeyLoss(t.Context(), &apiv1.AcceptKeyLossRequest{BeganUs: apiv1.ErrorOf(err).GetSchedulerTimeUs()})
		require.NoError(t, err)
		require.True(t, l.givesKeys())
	})
}

func TestAChangeAfterARepairOutranksTheMapsThatWereLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		held := uint64(1000) // by a running scheduler
		for range 2 {
			l := rebuildSlowly(t)
			l.readStore(&nodev1.ReindexRequest{Done: true})
			next := topology.Next(peek(l.ledger, (*state.State).Map), 7)
			for range 2 { // a repeat finds that it has been made
				_, err := l.ChangeMap(t.Context(), next)
				require.NoError(t, err)
			}
			version := peek(l.ledger, (*state.State).Map).Version
			require.Greater(t, version, held)
			held = version
		}
	})
}

func TestAnEmptyLedgerThatAnotherCellListsCannotBeFounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := startLoneLedger(t, Config{}, nil)
		l.announce(&nodev1.AnnounceRequest{Address: "c", StoreSearched: true})
		_, err := l.call(nodev1.Ledger_ReadMap_FullMethodName, &nodev1.MapNews{CellId: earlierID}, nil)
		require.Error(t, err)
		_, err = l.Found(t.Context(), &nodev1.FoundRequest{Founding: testFounding})
		require.Error(t, err)
		d, err := l.Describe(t.Context(), nil)
		require.NoError(t, err)
		require.Contains(t, d.WhyNotNew, earlierID)
	})
}

func TestANewLifeKeepsTheAddressesAtWhichItBegan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := rebuildSlowly(t)
		l.dialled.Store(new(l.cfg.members()))
		noted := topology.Next(peek(l.ledger, (*state.State).Map), 7)
		noted.Moved = topology.Moved{l.ownAddress(): "gone:1"}
		_, err := l.Commit(t.Context(), &nodev1.CommitRequest{Segment: &nodev1.Segment{Notes: true}, Reindex: true, Notes: &nodev1.Notes{Map: noted}})
		require.NoError(t, err)
		require.True(t, l.isListedElsewhere())
		l.readStore(&nodev1.ReindexRequest{NotesRead: true})
		require.NoError(t, l.whyMapMayBeOld())
		require.False(t, l.isListedElsewhere())
	})
}

func TestACellThatWasRebuiltBeforeItWasAddedSaysThatItIsUnused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := &loneLog{}
		cfg := Config{Cell: 1, Ledgers: topology.Ledgers{{"a:1"}, {"b:1"}}, Logger: slog.New(slog.DiscardHandler)}
		l := loneLedger{newLedger(t.Context(), cfg, func(m raftlog.Machine) Log { log.machine = m; return log }), log, t}
		defer l.cells.Close()
		go l.doChores(t.Context())
		l.offer("c", earlierID)
		time.Sleep(time.Second)
		l.consent()
		for _, read := range []bool{false, true} {
			d, err := l.Describe(t.Context(), nil)
			require.NoError(t, err)
			require.True(t, d.MayBeUnused)
			require.Equal(t, read, d.Unused)
			l.readStore(&nodev1.ReindexRequest{Done: true})
		}
	})
}
