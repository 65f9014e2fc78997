package worker

import (
	"context"
	"io"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/lab/simulated"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/rpc/rpctest"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/topology"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A slowLedger lets every candidate win but those of the run "raced", which lose when it is told.
type slowLedger struct {
	yesLedger
	lose chan struct{}
}

func (l slowLedger) Decide(ctx context.Context, req *nodev1.DecideRequest) (*nodev1.DecideResponse, error) {
	for _, candidate := range req.Candidates {
		if candidate.Run == "raced" {
			<-l.lose
			candidate.Id = sandbox.ID{Incarnation: 2, Seq: 1}.Proto()
		}
	}
	return l.yesLedger.Decide(ctx, req)
}

func TestTheRoomThatALoserHoldsIsPromisedAndThenGiven(t *testing.T) {
	ledger := slowLedger{lose: make(chan struct{})}
	worker := startWorker(t, ledger, sandbox.Resources{Slots: 1, CPUMillis: 1000, MemoryMiB: 512})
	request := func(run string) *nodev1.PlaceRequest {
		spec := &sandbox.Spec{Run: run, Key: "k", Command: []string{"sleep", "600"}}
		require.NoError(t, sandbox.Normalize(spec))
		return &nodev1.PlaceRequest{Specs: []*sandbox.Spec{spec}}
	}
	place := func(run string) *nodev1.PlaceResponse {
		resp, err := offer(t, worker, request(run))
		require.NoError(t, err)
		return resp
	}
	var raced sync.WaitGroup
	raced.Go(func() { _, _ = offer(t, worker, request("raced")) })
	require.Eventually(t, func() bool {
		resp, _ := offer(t, worker, &nodev1.PlaceRequest{})
		return resp.GetFree().GetSlots() == 0
	}, time.Minute, time.Millisecond)
	early := place("next")
	require.NotEmpty(t, early.Placements[0].Refusal)
	require.Equal(t, nodev1.PlaceResponse_DECISIONS, early.Behind)
	require.EqualValues(t, 1, early.Free.Slots)

	close(ledger.lose)
	raced.Wait()
	require.True(t, place("next").Placements[0].Fresh)

	full := place("excess")
	require.Equal(t, "it is full", full.Placements[0].Refusal)
	require.Equal(t, nodev1.PlaceResponse_NOTHING, full.Behind)
}

// startWorker returns once a worker with simulated sandboxes has its lease.
func startWorker(t testing.TB, ledger nodev1.LedgerServer, capacity sandbox.Resources, changes ...func(*Config)) nodev1.WorkerClient {
	cfg := Config{
		Name: "a", Listener: rpctest.Listen(t), Dir: t.TempDir(), Capacity: capacity, Logger: slog.New(slog.DiscardHandler),
		Ledgers:     topology.Ledgers{{rpctest.Serve(t, &nodev1.Ledger_ServiceDesc, ledger)}},
		OpenRuntime: func(string) (runtime.Runtime, error) { return simulated.New(nil, 0), nil },
	}
	for _, change := range changes {
		change(&cfg)
	}
	stopped := make(chan error)
	go func() { stopped <- Run(t.Context(), cfg) }()
	t.Cleanup(func() { require.NoError(t, <-stopped) })
	worker := nodev1.NewWorkerClient(rpctest.Peers(t).Conn(rpc.Target{Address: cfg.Listener.Addr().String()}))
	require.Eventually(t, func() bool {
		resp, _ := offer(t, worker, &nodev1.PlaceRequest{})
		return resp.GetFree().GetSlots() > 0
	}, time.Minute, 10*time.Millisecond)
	return worker
}

// offer returns a worker's last response.
func offer(t testing.TB, worker nodev1.WorkerClient, req *nodev1.PlaceRequest) (resp *nodev1.PlaceResponse, err error) {
	stream, err := worker.Place(t.Context(), req)
	for err == nil && !resp.GetLast() {
		resp, err = stream.Recv()
	}
	return resp, err
}

func TestAWorkerSaysWhatItKnowsWhileAKeyIsUndecided(t *testing.T) {
	ledger := slowLedger{lose: make(chan struct{})}
	worker := startWorker(t, ledger, sandbox.Resources{Slots: 1, CPUMillis: 1000, MemoryMiB: 512})
	spec := &sandbox.Spec{Run: "raced", Command: []string{"true"}}
	require.NoError(t, sandbox.Normalize(spec))
	stream, err := worker.Place(t.Context(), &nodev1.PlaceRequest{Specs: []*sandbox.Spec{spec, spec}, LingerMs: 1})
	require.NoError(t, err)
	resp, err := stream.Recv()
	require.NoError(t, err)
	require.False(t, resp.Last)
	require.Nil(t, resp.Placements[0].Winner)
	require.Equal(t, "it is full", resp.Placements[1].Refusal)

	close(ledger.lose)
	resp, err = stream.Recv()
	require.NoError(t, err)
	require.True(t, resp.Last)
	require.NotNil(t, resp.Placements[0].Winner)
	_, err = stream.Recv()
	require.Equal(t, io.EOF, err)
}

type hourOldLedger struct{ yesLedger }

func (l hourOldLedger) Publish(ctx context.Context, req *nodev1.PublishRequest) (*nodev1.PublishResponse, error) {
	resp, err := l.yesLedger.Publish(ctx, req)
	resp.SteadyMs = time.Hour.Milliseconds()
	return resp, err
}

func TestAnOfferFromASchedulerWhoseClockStoppedIsRefused(t *testing.T) {
	worker := startWorker(t, hourOldLedger{}, sandbox.Resources{Slots: 1, CPUMillis: 1000, MemoryMiB: 512})
	spec := &sandbox.Spec{Command: []string{"true"}}
	require.NoError(t, sandbox.Normalize(spec))
	_, err := offer(t, worker, &nodev1.PlaceRequest{Specs: []*sandbox.Spec{spec}, SteadyMs: time.Minute.Milliseconds()})
	require.ErrorContains(t, err, "by the ledger's clock")

	resp, err := offer(t, worker, &nodev1.PlaceRequest{Specs: []*sandbox.Spec{spec}, SteadyMs: (time.Hour - time.Second).Milliseconds()})
	require.NoError(t, err)
	require.True(t, resp.Placements[0].Fresh)
}
