package scheduler

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/images/names"
	"github.com/swarmbox/swarmbox/internal/rpc/rpctest"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/scheduler/dispatch"
	"github.com/swarmbox/swarmbox/internal/timing"
	"github.com/swarmbox/swarmbox/internal/topology"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

type silentWitnesses struct{ *placer }

func (silentWitnesses) LookUp(uint32, []*nodev1.Binding, func(int, *nodev1.Binding)) {}

func TestTheWaitForAnImageCountsTowardsACreatesDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		s := New(Config{Ledgers: topology.Ledgers{{rpctest.Dead}}})
		s.placer.core = dispatch.New(silentWitnesses{s.placer}, s.view, 1)
		s.images = names.New(names.Fleet{Cells: s.directory.CellCount, Collectors: func(uint32) []string { <-ctx.Done(); return nil }})

		began := time.Now()
		_, err := s.Create(ctx, &apiv1.CreateRequest{Key: "k", Image: "debian", Command: []string{"true"}})
		require.Equal(t, apiv1.Error_unavailable, apiv1.ErrorOf(err).GetCode())
		require.Equal(t, timing.CreateWithin, time.Since(began))
	})
}

func TestASchedulerThatHasJustWokenChangesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(Config{Ledgers: topology.Ledgers{{rpctest.Dead}}})
		s.placer.core = nil // so that placing would panic
		stopped, stop := context.WithCancel(t.Context())
		stop()
		s.pauses.Run(stopped) // it looks once, and then no more, as in a pause
		time.Sleep(time.Hour)

		_, created := s.Create(t.Context(), &apiv1.CreateRequest{Key: "k", Command: []string{"true"}})
		_, killed := s.KillRun(t.Context(), &apiv1.KillRunRequest{Run: "r"})
		_, drained := s.Drain(t.Context(), &apiv1.DrainRequest{Worker: "w"})
		_, relayed := s.owner(t.Context(), "any")
		for _, err := range []error{created, killed, drained, relayed} {
			require.ErrorContains(t, err, "just woken")
			require.True(t, apiv1.ErrorOf(err).Retryable)
		}
		time.Sleep(backlogReadWithin)
		require.NoError(t, s.checkCaller(t.Context()))
	})
}

func TestARetryWhoseSandboxMayHaveExpiredNeedsItsLedger(t *testing.T) {
	s := New(Config{Ledgers: topology.Ledgers{{rpctest.Dead}}})
	defer s.ledgers().Close()
	var retries []*create
	for _, doubtful := range []bool{false, true} {
		c := &create{Create: dispatch.Create{Spec: &apiv1.CreateRequest{}}}
		c.Winner = &nodev1.Binding{Id: &nodev1.ID{Incarnation: 1, Seq: 1}, SpecHash: sandbox.SpecHash(c.Spec), Doubtful: doubtful}
		c.makeAnswer()
		retries = append(retries, c)
	}
	s.findStates(t.Context(), retries)
	require.NotNil(t, retries[0].answer.Sandbox)
	require.Equal(t, apiv1.Error_unavailable, retries[1].answer.Error.GetCode())
}

// A pendingLedger has yet to hear of any sandbox, and the news of the first is held up.
type pendingLedger struct {
	nodev1.UnimplementedLedgerServer
}

func (pendingLedger) Status(context.Context, *nodev1.StatusRequest) (*nodev1.StatusResponse, error) {
	return &nodev1.StatusResponse{Statuses: []*nodev1.Status{
		{Sandbox: &apiv1.Sandbox{State: apiv1.State_accepted}, HeldUp: true},
		{Sandbox: &apiv1.Sandbox{State: apiv1.State_accepted}},
	}}, nil
}

func TestADoubtfulWinnerIsNotGivenOutWhileItsWorkersNewsIsHeldUp(t *testing.T) {
	s := New(Config{Ledgers: topology.Ledgers{{rpctest.Serve(t, &nodev1.Ledger_ServiceDesc, pendingLedger{})}}})
	defer s.ledgers().Close()
	var retries []*create
	require.Eventually(t, func() bool { // on a busy machine the ledger may not answer in time
		retries = nil
		for seq := range uint64(2) {
			c := &create{Create: dispatch.Create{Spec: &apiv1.CreateRequest{}}}
			c.Winner = &nodev1.Binding{Id: &nodev1.ID{Incarnation: 1, Seq: seq + 1}, SpecHash: sandbox.SpecHash(c.Spec), Doubtful: true}
			c.makeAnswer()
			retries = append(retries, c)
		}
		return s.findStates(t.Context(), retries)[1].answer.Sandbox != nil
	}, time.Minute, time.Millisecond)
	require.Equal(t, apiv1.Error_unavailable, retries[0].answer.Error.GetCode())
}

func TestARetryWaitsForNoLedgerBeyondItsDeadline(t *testing.T) {
	s := New(Config{Ledgers: topology.Ledgers{{rpctest.Serve(t, &nodev1.Ledger_ServiceDesc, pendingLedger{})}}})
	defer s.ledgers().Close()
	ended := make(chan *create, 2)
	for seq := range uint64(cap(ended)) {
		c := &create{Create: dispatch.Create{Spec: &apiv1.CreateRequest{}}}
		c.Winner = &nodev1.Binding{Id: &nodev1.ID{Incarnation: 1, Seq: seq + 1}, SpecHash: sandbox.SpecHash(c.Spec), Doubtful: true}
		ended <- c
		defer func() { require.Contains(t, c.answer.Error.GetMessage(), "its ledger did not answer") }()
	}
	require.NoError(t, s.answerAll(t.Context(), time.Now(), ended, cap(ended), func(*apiv1.SomeAnswers) error { return nil }))
}

// A lateLedger's workers are overdue, as after a long cut, until it gives its verdict.
type lateLedger struct {
	nodev1.UnimplementedLedgerServer
	verdict atomic.Bool
}

func (l *lateLedger) Status(_ context.Context, req *nodev1.StatusRequest) (*nodev1.StatusResponse, error) {
	resp := &nodev1.StatusResponse{VerdictNear: !l.verdict.Load()}
	for range req.Ids {
		status := &nodev1.Status{Sandbox: &apiv1.Sandbox{State: apiv1.State_lost}}
		if resp.VerdictNear {
			status = &nodev1.Status{Error: sandbox.Unavailable("overdue"), HeldUp: true}
		}
		resp.Statuses = append(resp.Statuses, status)
	}
	return resp, nil
}

func TestADoubtfulRetryWaitsForAVerdictThatIsNearAndHoldsUpNoOther(t *testing.T) {
	ledger := &lateLedger{}
	s := New(Config{Ledgers: topology.Ledgers{{rpctest.Serve(t, &nodev1.Ledger_ServiceDesc, ledger)}}})
	defer s.ledgers().Close()
	_, err := s.ledgers()[0].Statuses(t.Context(), &nodev1.StatusRequest{Ids: []*nodev1.ID{{}}}, readPatience) // it connects
	require.NoError(t, err)
	ended := make(chan *create, 2)
	for i, doubtful := range []bool{true, false} {
		c := &create{Create: dispatch.Create{Spec: &apiv1.CreateRequest{}}, index: uint32(i)}
		c.Winner = &nodev1.Binding{Id: &nodev1.ID{Incarnation: 1, Seq: uint64(i + 1)}, SpecHash: sandbox.SpecHash(c.Spec), Doubtful: doubtful}
		ended <- c
	}
	var sent []*apiv1.SomeAnswers
	require.NoError(t, s.answerAll(t.Context(), time.Now().Add(time.Minute), ended, cap(ended), func(some *apiv1.SomeAnswers) error {
		sent = append(sent, some)
		ledger.verdict.Store(true)
		return nil
	}))
	require.Equal(t, []uint32{1}, sent[0].Indexes)
	require.Nil(t, sent[1].Answers[0].Error)
	require.Equal(t, apiv1.State_lost, sent[1].Answers[0].Sandbox.State)
}
