package scheduler

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/rpc/rpctest"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/topology"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

type answeringLedger struct {
	nodev1.UnimplementedLedgerServer
	resp *nodev1.StatusResponse
	err  error
}

func (l answeringLedger) Status(context.Context, *nodev1.StatusRequest) (*nodev1.StatusResponse, error) {
	return l.resp, l.err
}

// An oddWorker has fenced the sandboxes whose numbers are odd.
type oddWorker struct {
	nodev1.UnimplementedWorkerServer
}

func (oddWorker) Fenced(_ context.Context, req *nodev1.StatusRequest) (*nodev1.StatusResponse, error) {
	resp := &nodev1.StatusResponse{}
	for _, id := range req.Ids {
		status := &nodev1.Status{}
		if id.Seq%2 == 1 {
			status.Sandbox = &apiv1.Sandbox{Run: "run"}
		}
		resp.Statuses = append(resp.Statuses, status)
	}
	return resp, nil
}

func TestAWorkerSaysLostOnlyWhereItsLedgerCannotAnswer(t *testing.T) {
	overdue := &nodev1.Status{Error: sandbox.Unavailable("no verdict yet")}
	exited, expired := &nodev1.Status{Sandbox: &apiv1.Sandbox{State: apiv1.State_exited}}, &nodev1.Status{Error: sandbox.Expired("long ago")}
	for name, c := range map[string]struct {
		ledger answeringLedger
		want   []string
	}{
		"it has no quorum": {answeringLedger{err: sandbox.Unavailable("no quorum")}, []string{"lost", "unavailable", "lost", "lost"}},
		"its disks hang": {
			answeringLedger{resp: &nodev1.StatusResponse{Statuses: []*nodev1.Status{overdue, overdue, exited, expired}}},
			[]string{"lost", "unavailable", "exited", "expired"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := New(Config{Ledgers: topology.Ledgers{{rpctest.Serve(t, &nodev1.Ledger_ServiceDesc, c.ledger)}}})
			defer s.ledgers().Close()
			defer s.view.Close()
			s.view.Update(time.Now(), 0, digestOfOne(1, 1000, rpctest.Serve(t, &nodev1.Worker_ServiceDesc, oddWorker{})), true)
			var ids, got []string
			for _, seq := range []uint64{1, 2, 3, 5} {
				ids = append(ids, sandbox.ID{Incarnation: 1, Seq: seq}.String())
			}
			for _, status := range s.statuses(t.Context(), ids, readPatience) {
				if status.Sandbox != nil {
					got = append(got, status.Sandbox.State.String())
				} else {
					got = append(got, status.Error.Code.String())
				}
			}
			require.Equal(t, c.want, got)
		})
	}
}

// A loneReplica has no quorum, and knows of one worker.
type loneReplica struct {
	answeringLedger
	worker string
}

func (l loneReplica) FindWorkers(context.Context, *nodev1.StatusRequest) (*nodev1.StatusResponse, error) {
	return &nodev1.StatusResponse{Statuses: []*nodev1.Status{{Address: l.worker}}}, nil
}

func TestASchedulerThatStartsWithNoQuorumStillAsksTheWorkers(t *testing.T) {
	t.Parallel()
	replica := loneReplica{answeringLedger{err: sandbox.Unavailable("no quorum")}, rpctest.Serve(t, &nodev1.Worker_ServiceDesc, oddWorker{})}
	s := New(Config{Ledgers: topology.Ledgers{{rpctest.Serve(t, &nodev1.Ledger_ServiceDesc, replica)}}})
	defer s.ledgers().Close()
	defer s.view.Close()
	require.Eventually(t, func() bool {
		return s.statuses(t.Context(), []string{sandbox.ID{Incarnation: 1, Seq: 1}.String()}, readPatience)[0].Sandbox.GetState() == apiv1.State_lost
	}, time.Minute, time.Millisecond)
}
