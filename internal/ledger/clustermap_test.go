package ledger

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/ledger/raftlog"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/rpc/rpctest"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/topology"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A cellBeingAdded has been founded, and serves nothing else. Its refusals are final, to spare the test their retries.
type cellBeingAdded struct {
	nodev1.UnimplementedLedgerServer
}

func (cellBeingAdded) Describe(context.Context, *apiv1.Empty) (*nodev1.CellDescription, error) {
	return &nodev1.CellDescription{CellId: newID}, nil
}

func (cellBeingAdded) ReadMap(context.Context, *nodev1.MapNews) (*nodev1.MapNews, error) {
	return nil, sandbox.Conflict("it waits for the other cells")
}

func (cellBeingAdded) ReadPauses(context.Context, *nodev1.ReadPausesRequest) (*nodev1.PauseCalls, error) {
	return nil, sandbox.Conflict("it waits for the other cells")
}

func TestARepairedCellDoesNotWaitForOneThatIsBeingAdded(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := rpc.Network{}.NewServer(1)
	nodev1.RegisterLedgerServer(server, cellBeingAdded{})
	go func() { _ = rpc.Serve(t.Context(), server, listener) }()

	ledgers := topology.Ledgers{{rpctest.Dead}, {listener.Addr().String()}}
	cfg := Config{Ledgers: ledgers, AddedCells: 1, Logger: slog.New(slog.DiscardHandler)}
	l := newLedger(t.Context(), cfg, func(m raftlog.Machine) Log { return &loneLog{machine: m} })
	defer l.cells.Close()
	require.NoError(t, l.append(t.Context(), []*ledgerv1.Command{
		l.state.Founding(earlierID, true, 1, 1), {Map: ledgers.FirstMap([]string{earlierID, newID})}, {Reindexed: 1},
	}))
	require.True(t, l.isRecoveringMaps())
	require.NoError(t, l.recoverMaps(t.Context()))
	require.False(t, l.isRecoveringMaps())
}

func TestACellThatHasJustBeenAddedAnswersBeforeAWorkerHasJoined(t *testing.T) {
	for _, sawItBegin := range []bool{true, false} {
		ledgers := topology.Ledgers{{"a:1"}, {"b:1"}}
		cfg := Config{Cell: 1, Ledgers: ledgers, AddedCells: 1, Logger: slog.New(slog.DiscardHandler)}
		l := newLedger(t.Context(), cfg, func(m raftlog.Machine) Log { return &loneLog{machine: m} })
		defer l.cells.Close()
		if sawItBegin {
			l.state.CaughtUp(time.Now())
		}
		l.state.Apply(&ledgerv1.Batch{Commands: []*ledgerv1.Command{
			l.state.Founding(newID, false, 1, 1), {Map: ledgers.FirstMap([]string{earlierID, newID})},
		}}, time.Now())
		l.state.CaughtUp(time.Now())
		if err := l.refusal(nodev1.Ledger_List_FullMethodName); sawItBegin {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "no worker has joined", "its disk may be a copy from before one did")
		}
	}
}
