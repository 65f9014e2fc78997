package ledger

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"strings"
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

// rebuildSlowly returns a rebuilt cell that has had a worker, and has outlasted every timer without reading any of its store.
func rebuildSlowly(t *testing.T) loneLedger {
	l := startLoneLedger(t, Config{Retention: 15 * time.Minute}, nil)
	l.offer("c", earlierID)
	time.Sleep(time.Second)
	l.consent()
	l.markIn(new([]uint64))
	joined, err := l.join(&nodev1.JoinRequest{})
	require.NoError(t, err)
	l.leave("w", joined)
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

// openDuringRecovery has the ledger's methods that need not wait for the store, by the reason.
var openDuringRecovery = map[string]string{
	"the recovery needs it":               "Announce Commit Reindex File DueNotes Join Publish Extend CopyMap",
	"it says nothing of the cell's past":  "Clock Now Meet Demand Identify FindWorkers",
	"it only adds to what is known":       "Adopt NoteDamage KeepKills DropKills TakeKills",
	"it waits for the last life's fences": "CancelRun SetRunPaused",
}

// answersOf returns, for each other method, whether it now gives an answer that rests on the cell's past.
func answersOf(l loneLedger) map[string]bool {
	ctx, given := l.t.Context(), map[string]bool{}
	m, earlier := peek(l.ledger, (*state.State).Map), []*nodev1.ID{{Incarnation: 1, Seq: 1}}
	succeeds := func(_ any, err error) bool { return err == nil }
	given["Watch"] = l.digest().Map != nil
	given["ReadMap"] = succeeds(l.ReadMap(ctx, &nodev1.MapNews{OnlyIfCurrent: true}))
	given["ChangeMap"] = succeeds(l.ChangeMap(ctx, topology.Next(m, m.Version)))
	given["EndMove"] = given["ChangeMap"] // which it calls
	given["ReadPauses"] = succeeds(l.ReadPauses(ctx, &nodev1.ReadPausesRequest{}))
	given["Bindings"] = l.givesKeys()
	given["Feed"] = succeeds(l.Feed(ctx, &nodev1.FeedRequest{Run: "r"}))
	given["AcceptKeyLoss"] = succeeds(l.AcceptKeyLoss(ctx, nil))

	tail, err := l.Tail(ctx, &nodev1.TailRequest{})
	require.NoError(l.t, err)
	given["Tail"] = !tail.More
	runs, err := l.ListRuns(ctx, &apiv1.ListRunsRequest{})
	require.NoError(l.t, err)
	given["ListRuns"] = !runs.GetStale()
	list, err := l.List(ctx, &nodev1.ListRequest{Run: "r", Limit: 1})
	given["List"] = err == nil && !list.Stale
	statuses, err := l.Status(ctx, &nodev1.StatusRequest{Ids: earlier})
	given["Status"] = err == nil && !statuses.Statuses[0].Error.GetRetryable()
	audit, err := l.Audit(ctx, &nodev1.AuditRequest{Ids: earlier})
	given["Audit"] = err == nil && audit.Fates[0] == nodev1.AuditResponse_EXPIRED
	garbage, _ := l.Garbage(ctx, &nodev1.Segments{Segments: []*nodev1.Segment{{Folder: 2}}})
	given["Garbage"] = len(garbage.GetSegments()) > 0
	owner, _ := l.Owner(ctx, earlier[0])
	given["Owner"] = owner.GetName() != ""
	kept, _ := l.KeysKept(ctx, nil)
	given["KeysKept"] = kept.GetLongestMs() > 0
	panel := peek(l.ledger, (*state.State).Panel)
	decided, _ := l.Decide(ctx, &nodev1.DecideRequest{Life: panel.Life, Epoch: panel.Epoch, Term: panel.Term, Candidates: []*nodev1.Binding{{}}})
	given["Decide"] = len(decided.GetWinners()) > 0
	date, err := l.DatePause(ctx, &nodev1.SetRunPausedRequest{Run: "r"})
	given["DatePause"] = err == nil && date.RepairedMs == nil
	kills, err := l.FindKills(ctx, &nodev1.KeptKills{Kills: []*nodev1.KeptKill{{Run: "r"}}})
	given["FindKills"] = err == nil && kills.Date.RepairedMs == nil
	cell, err := l.Describe(ctx, nil)
	given["Describe"] = err == nil && (!cell.InUse || cell.Unused)
	given["Found"] = succeeds(l.Found(ctx, &nodev1.FoundRequest{Founding: testFounding})) && l.mayFound()
	return given
}

func TestARebuiltCellGivesEachAnswerOnlyOnceItHasReadWhatThatRestsOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := rebuildSlowly(t)
		var methods []string
		for _, method := range nodev1.Ledger_ServiceDesc.Methods {
			methods = append(methods, method.MethodName)
		}
		for _, stream := range nodev1.Ledger_ServiceDesc.Streams {
			methods = append(methods, stream.StreamName)
		}
		classified := slices.Collect(maps.Keys(answersOf(l)))
		for _, names := range openDuringRecovery {
			classified = append(classified, strings.Fields(names)...)
		}
		require.ElementsMatch(t, methods, classified, "a new method belongs in answersOf or in openDuringRecovery")

		var expected []string
		requireAlso := func(names ...string) {
			expected = append(expected, names...)
			for method, given := range answersOf(l) {
				require.Equal(t, slices.Contains(expected, method), given, "%s, when only these should answer: %v", method, expected)
			}
		}
		requireAlso()
		l.readStore(&nodev1.ReindexRequest{NotesRead: true})
		requireAlso("Watch", "ReadMap", "ChangeMap", "EndMove", "ReadPauses")
		l.readStore(&nodev1.ReindexRequest{RecentRead: true})
		requireAlso("Bindings")
		l.readStore(&nodev1.ReindexRequest{Done: true})
		requireAlso("Feed", "Tail", "ListRuns", "List")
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
