package scheduler

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/rpc/rpctest"
	"github.com/swarmbox/swarmbox/internal/topology"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestASilenceEndsWithAResponseOrWhenNothingIsOffered(t *testing.T) {
	var s silence
	began := time.Now()
	at := func(ms time.Duration) time.Time { return began.Add(ms * time.Millisecond) }
	require.False(t, s.lasts(at(0)))

	s.offered(at(0), 0)
	s.offered(at(90), 0)
	require.False(t, s.lasts(at(90)))
	require.True(t, s.lasts(at(100)))
	s.heard()
	require.False(t, s.lasts(at(110)))

	s.offered(at(200), 0)
	require.False(t, s.lasts(at(210)))
	require.True(t, s.lasts(at(1200)))
	require.False(t, s.lasts(at(1201)))
	s.offered(at(1300), 0)
	require.False(t, s.lasts(at(1310)), "it begins anew")
}

func TestOnSlowLinksAShortGapIsNoSilence(t *testing.T) {
	var s silence
	began := time.Now()
	s.offered(began, time.Second)
	require.False(t, s.lasts(began.Add(time.Second/2)))
	s.offered(began.Add(time.Second), time.Second)
	require.True(t, s.lasts(began.Add(time.Second+silentAfter)))
}

type stallingWorker struct {
	nodev1.UnimplementedWorkerServer
	stalled atomic.Bool
}

func (w *stallingWorker) Place(_ *nodev1.PlaceRequest, stream nodev1.Worker_PlaceServer) error {
	if w.stalled.Load() {
		<-stream.Context().Done()
		return stream.Context().Err()
	}
	return stream.Send(&nodev1.PlaceResponse{Last: true})
}

func TestASchedulerThatIsAskedSaysWhetherAWorkerResponds(t *testing.T) {
	s := New(Config{Ledgers: topology.Ledgers{{rpctest.Dead}}})
	defer s.ledgers().Close()
	defer s.view.Close()
	responded := func() bool {
		answers, _ := s.GetBatch(t.Context(), &apiv1.GetBatchRequest{AskWorker: true})
		return answers.GetWorkerResponded()
	}
	require.False(t, responded(), "it knows no worker")

	worker := &stallingWorker{}
	s.view.Update(time.Now(), 0, digestOfOne(1, 1000, rpctest.Serve(t, &nodev1.Worker_ServiceDesc, worker)), true)
	require.Eventually(t, responded, time.Minute, time.Millisecond)
	worker.stalled.Store(true)
	require.False(t, responded())
}
