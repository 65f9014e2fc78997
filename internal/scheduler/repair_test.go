package scheduler

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/rpc/rpctest"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/scheduler/placement"
	"github.com/swarmbox/swarmbox/internal/topology"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestASchedulerGivesBackOnlyTheTenantsThatARepairHasLost(t *testing.T) {
	held := &nodev1.ClusterMap{Version: 5, Tenancy: &nodev1.Tenancy{RemovedIn: 5}}
	for ledgersVersion, lost := range map[uint64]bool{4: true, 5: false, topology.SkippedVersions: false} {
		next := topology.Next(&nodev1.ClusterMap{Version: ledgersVersion}, 1)
		require.Equal(t, lost, restoreTenants(next, held))
		require.Equal(t, lost, next.Tenancy.GetRemovedIn() == 5)
	}
}

func TestAKillWithNoTimeOfItsCellIsDatedBeforeItsCall(t *testing.T) {
	now, heard := time.Now(), placement.Heard{Life: 1, SteadyMs: 100_000}
	for _, kill := range []*nodev1.KeptKill{
		{UnixMs: now.Add(-30 * time.Second).UnixMilli(), AgeMs: 1000}, // its keeper has been down
		{UnixMs: now.Add(time.Hour).UnixMilli(), AgeMs: 30_000},       // a wall clock is wrong
	} {
		require.Equal(t, heard.Life, dated(kill, heard, now).Life)
		require.InDelta(t, 67_500, dated(kill, heard, now).SteadyMs, 2500)
	}
}

// A laggingLedger has yet to hear that its sandboxes have started.
type laggingLedger struct {
	nodev1.UnimplementedLedgerServer
}

func (laggingLedger) Status(_ context.Context, req *nodev1.StatusRequest) (*nodev1.StatusResponse, error) {
	accepted := &nodev1.Status{Sandbox: &apiv1.Sandbox{State: apiv1.State_accepted}}
	return &nodev1.StatusResponse{Statuses: slices.Repeat([]*nodev1.Status{accepted}, len(req.Ids))}, nil
}

type pausingWorker struct {
	nodev1.UnimplementedWorkerServer
}

func (pausingWorker) Inspect(context.Context, *apiv1.SandboxRequest) (*apiv1.Details, error) {
	return &apiv1.Details{}, nil
}

func (pausingWorker) SetPaused(_ context.Context, req *nodev1.SetPausedRequest) (*apiv1.Sandbox, error) {
	return &apiv1.Sandbox{Id: req.Id, State: apiv1.State_running, Paused: req.Paused}, nil
}

func newLaggingScheduler(t *testing.T) *Scheduler {
	s := New(Config{Ledgers: topology.Ledgers{{rpctest.Serve(t, &nodev1.Ledger_ServiceDesc, laggingLedger{})}}})
	t.Cleanup(s.ledgers().Close)
	t.Cleanup(s.view.Close)
	return s
}

func TestAPauseAnswersWithNoLaterStateThanItsLedgerHas(t *testing.T) {
	t.Parallel()
	s := newLaggingScheduler(t)
	s.view.Update(time.Now().Add(time.Hour), 0, digestOfOne(1, 1000, rpctest.Serve(t, &nodev1.Worker_ServiceDesc, pausingWorker{})), true)
	for _, paused := range []bool{true, false} {
		sb, err := s.setPaused(t.Context(), &apiv1.PauseRequest{Id: sandbox.ID{Incarnation: 1, Seq: 1}.String()}, paused)
		require.NoError(t, err)
		require.Less(t, sb.State, apiv1.State_running)
	}
}

func TestASchedulerOfOneCellGoesOnPreparingForASecond(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	newLaggingScheduler(t).followKeysKept(ctx, 0)
	require.Error(t, ctx.Err(), "it ended before the scheduler did")
}
