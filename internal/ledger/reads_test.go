package ledger

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/ledger/raftlog"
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
