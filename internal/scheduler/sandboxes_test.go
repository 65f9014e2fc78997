package scheduler_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/rpc/rpctest"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/scheduler"
	"github.com/swarmbox/swarmbox/internal/topology"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A restartedLedger has no verdict until it has been asked so many times. It calls that verdict near
// at most once, as a ledger may whose other replicas caught up later.
type restartedLedger struct {
	nodev1.UnimplementedLedgerServer
	near      atomic.Bool
	undecided atomic.Int32
}

func (l *restartedLedger) Status(context.Context, *nodev1.StatusRequest) (*nodev1.StatusResponse, error) {
	status := &nodev1.Status{Sandbox: &apiv1.Sandbox{State: apiv1.State_lost}}
	if l.undecided.Add(-1) >= 0 {
		status = &nodev1.Status{Error: sandbox.Unavailable("no verdict yet")}
	}
	return &nodev1.StatusResponse{Statuses: []*nodev1.Status{status}, VerdictNear: l.near.Swap(false)}, nil
}

func TestAReadWaitsOnlyForAVerdictThatIsNear(t *testing.T) {
	ledger := &restartedLedger{}
	ledger.undecided.Store(4)
	s := scheduler.New(scheduler.Config{Ledgers: topology.Ledgers{{rpctest.Serve(t, &nodev1.Ledger_ServiceDesc, ledger)}}})
	req := &apiv1.SandboxRequest{Id: sandbox.ID{Incarnation: 1, Seq: 1}.String()}

	_, err := s.Get(t.Context(), req)
	require.Equal(t, apiv1.Error_unavailable, apiv1.ErrorOf(err).GetCode())

	ledger.near.Store(true)
	got, err := s.Get(t.Context(), req)
	require.NoError(t, err)
	require.Equal(t, apiv1.State_lost, got.State)
}

// A fixedLedger has one status for every ID.
type fixedLedger struct {
	nodev1.UnimplementedLedgerServer
	status *nodev1.Status
}

func (l fixedLedger) Status(context.Context, *nodev1.StatusRequest) (*nodev1.StatusResponse, error) {
	return &nodev1.StatusResponse{Statuses: []*nodev1.Status{l.status}}, nil
}

func TestACallInsideTellsALossFromAnEndAndFromAMissingFile(t *testing.T) {
	for status, want := range map[*nodev1.Status]apiv1.Error_Code{
		{Sandbox: &apiv1.Sandbox{State: apiv1.State_lost}}:   apiv1.Error_lost,
		{Error: sandbox.NotFound("no such sandbox")}:         apiv1.Error_lost,
		{Sandbox: &apiv1.Sandbox{State: apiv1.State_exited}}: apiv1.Error_conflict,
	} {
		s := scheduler.New(scheduler.Config{Ledgers: topology.Ledgers{{rpctest.Serve(t, &nodev1.Ledger_ServiceDesc, fixedLedger{status: status})}}})
		_, err := s.ReadFile(t.Context(), &apiv1.ReadFileRequest{Id: sandbox.ID{Incarnation: 1, Seq: 1}.String(), Path: "answer"})
		require.Equal(t, want, apiv1.ErrorOf(err).GetCode(), status)
	}
}
