package scheduler

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/rpc/rpctest"
	"github.com/swarmbox/swarmbox/internal/topology"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A grownLedger has a map with a cell that the scheduler has not heard of. It tells of that only once it has had another call.
type grownLedger struct {
	nodev1.UnimplementedLedgerServer
	clusterMap atomic.Pointer[nodev1.ClusterMap]
	called     context.Context
	call       context.CancelFunc
}

func newGrownLedger() *grownLedger {
	l := &grownLedger{}
	l.called, l.call = context.WithCancel(context.Background())
	return l
}

func (l *grownLedger) ReadMap(ctx context.Context, _ *nodev1.MapNews) (*nodev1.MapNews, error) {
	select {
	case <-l.called.Done():
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	return &nodev1.MapNews{Map: l.clusterMap.Load()}, nil
}

func (l *grownLedger) List(context.Context, *nodev1.ListRequest) (*nodev1.ListResponse, error) {
	l.call()
	return &nodev1.ListResponse{}, nil
}

func (l *grownLedger) ListRuns(context.Context, *apiv1.ListRunsRequest) (*apiv1.ListRunsResponse, error) {
	l.call()
	return &apiv1.ListRunsResponse{}, nil
}

func (l *grownLedger) DatePause(context.Context, *nodev1.SetRunPausedRequest) (*nodev1.PauseDate, error) {
	l.call()
	return &nodev1.PauseDate{}, nil
}

func (l *grownLedger) SetRunPaused(context.Context, *nodev1.SetRunPausedRequest) (*nodev1.SetRunPausedResponse, error) {
	return &nodev1.SetRunPausedResponse{}, nil
}

func (l *grownLedger) FindKills(context.Context, *nodev1.KeptKills) (*nodev1.FoundKills, error) {
	l.call()
	return &nodev1.FoundKills{}, nil
}

func (l *grownLedger) CancelRun(context.Context, *nodev1.CancelRunRequest) (*apiv1.Empty, error) {
	return &apiv1.Empty{}, nil
}

func errorOf[T any](_ T, err error) error { return err }

func TestACallOnARunGoesOnToACellThatIsAddedUnderIt(t *testing.T) {
	for name, call := range map[string]func(context.Context, *Scheduler) error{
		"List": func(ctx context.Context, s *Scheduler) error {
			return errorOf(s.List(ctx, &apiv1.ListRequest{Run: "r"}))
		},
		"ListRuns": func(ctx context.Context, s *Scheduler) error {
			return errorOf(s.ListRuns(ctx, &apiv1.ListRunsRequest{}))
		},
		"PauseRun": func(ctx context.Context, s *Scheduler) error {
			return errorOf(s.PauseRun(ctx, &apiv1.PauseRunRequest{Run: "r"}))
		},
		"KillRun": func(ctx context.Context, s *Scheduler) error {
			return errorOf(s.KillRun(ctx, &apiv1.KillRunRequest{Run: "r"}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			first, added := newGrownLedger(), newGrownLedger()
			ledgers := topology.Ledgers{{rpctest.Serve(t, &nodev1.Ledger_ServiceDesc, first)}}
			m := topology.Next(ledgers.FirstMap([]string{nodev1.NewCellID(1, 1)}), 1)
			m.FeatureLevel = topology.ReshapedLevel
			m.Cells = append(m.Cells, &nodev1.ClusterMap_Cell{Id: nodev1.NewCellID(2, 2), Members: []string{rpctest.ServeInCell(t, 1, &nodev1.Ledger_ServiceDesc, added)}})
			first.clusterMap.Store(m)
			added.clusterMap.Store(m)
			s := New(Config{Ledgers: ledgers})
			defer func() { s.ledgers().Close() }()

			require.NoError(t, call(t.Context(), s))
			require.Error(t, added.called.Err(), "the new cell was left out")
		})
	}
}
