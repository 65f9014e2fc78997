package ledger

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/ledger/raftlog"
	"github.com/swarmbox/swarmbox/internal/memory/budget"
	"github.com/swarmbox/swarmbox/internal/rpc/wire"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/topology"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A repairedLog has accepted a loss.
type repairedLog struct{ *loneLog }

func (repairedLog) Generation() uint64 { return 2 }

func TestNothingIsReadBetweenAnAcceptedLossAndTheNewLife(t *testing.T) {
	cfg := Config{Logger: slog.New(slog.DiscardHandler), Ledgers: topology.Ledgers{{"a:1"}}}
	l := newLedger(t.Context(), cfg, func(m raftlog.Machine) Log { return repairedLog{&loneLog{machine: m}} })
	oldDisk, _ := (&ledgerv1.Batch{Commands: []*ledgerv1.Command{l.state.Founding(newID, false, 1, 1)}}).MarshalVT()
	l.Apply(oldDisk)

	req := &nodev1.StatusRequest{Ids: []*nodev1.ID{{Incarnation: 5}}}
	_, err := l.Status(t.Context(), req)
	require.True(t, apiv1.ErrorOf(err).GetRetryable(), "the old disk would say that there is no such sandbox")

	require.NoError(t, l.append(t.Context(), nil))
	resp, err := l.Status(t.Context(), req)
	require.NoError(t, err)
	require.Equal(t, apiv1.Error_unavailable, resp.Statuses[0].Error.GetCode())
}

func TestAWorkerIsToldToReportItsLossesAgainUntilTheNotesAreRead(t *testing.T) {
	cfg := Config{Logger: slog.New(slog.DiscardHandler), Ledgers: topology.Ledgers{{"a:1"}}}
	l := newLedger(t.Context(), cfg, func(m raftlog.Machine) Log { return &loneLog{machine: m} })
	require.NoError(t, l.append(t.Context(), []*ledgerv1.Command{l.state.Founding(newID, true, 1, 1)}))

	report := &nodev1.AdoptRequest{Winners: []*nodev1.Binding{{Id: &nodev1.ID{Incarnation: 5}}}, Fenced: true}
	_, err := l.Adopt(t.Context(), report)
	require.True(t, apiv1.ErrorOf(err).GetRetryable())

	_, err = l.Reindex(t.Context(), &nodev1.ReindexRequest{Life: 1, NotesRead: true})
	require.NoError(t, err)
	_, err = l.Adopt(t.Context(), report)
	require.NoError(t, err)
}

// A chunkSink takes a stream of bindings.
type chunkSink struct {
	grpc.ServerStreamingServer[nodev1.CopyChunk]
	ctx              context.Context
	chunks, bindings int
}

func (s *chunkSink) Context() context.Context { return s.ctx }

func (s *chunkSink) Send(chunk *nodev1.CopyChunk) error {
	s.chunks, s.bindings = s.chunks+1, s.bindings+len(chunk.Bindings)
	return nil
}

func TestAWorkerCanReadMoreLoggedKeysThanItsShareOfMemoryHolds(t *testing.T) {
	const keys = 9_000_000
	sink := &chunkSink{ctx: budget.With(t.Context(), wire.NewBudget().OpenFor("worker", 0, budget.All, nil))}
	require.NoError(t, sendLogged(make([]*nodev1.Binding, keys), sink))
	require.Equal(t, keys, sink.bindings)
}

func TestALongScanForPublishedKeysIsNotSilentWhileItFindsNone(t *testing.T) {
	cfg := Config{Logger: slog.New(slog.DiscardHandler), Ledgers: topology.Ledgers{{"a:1"}}}
	l := newLedger(t.Context(), cfg, func(m raftlog.Machine) Log { return &loneLog{machine: m} })
	join := &ledgerv1.Command{Join: &nodev1.JoinRequest{Worker: &nodev1.WorkerInfo{Name: "w"}}}
	require.NoError(t, l.append(t.Context(), []*ledgerv1.Command{l.state.Founding(newID, false, 1, 1), join}))
	publish := &nodev1.PublishRequest{Incarnation: l.state.Incarnations()[0], Name: "w", Number: 1}
	for seq := range uint64(40_000) {
		publish.Changes = append(publish.Changes, &nodev1.Change{Seq: seq + 1, State: apiv1.State_running, Run: "r", Key: make([]byte, len(sandbox.Key{}))})
	}
	require.NoError(t, l.append(t.Context(), []*ledgerv1.Command{l.state.Publish(publish, time.Now())}))

	sink := &chunkSink{ctx: t.Context()}
	require.NoError(t, l.Bindings(&nodev1.BindingsRequest{Published: true, Home: 1}, sink))
	require.Zero(t, sink.bindings)
	require.Equal(t, 2, sink.chunks)
}
