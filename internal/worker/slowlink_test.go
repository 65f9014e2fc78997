package worker

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A lateLedger answers a draining worker's publish only once a later one has come, as if over a slow link.
type lateLedger struct {
	yesLedger
	latest atomic.Uint64
	leave  func()
}

func (l *lateLedger) Publish(ctx context.Context, req *nodev1.PublishRequest) (*nodev1.PublishResponse, error) {
	l.latest.Store(req.Number)
	if req.Leaving {
		l.leave()
	}
	for req.Draining && !req.Leaving && l.latest.Load() == req.Number && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	return &nodev1.PublishResponse{Number: req.Number, Renewed: true, Panel: &nodev1.Panel{Epoch: 1, Base: 1}}, nil
}

func TestADrainEndsThoughALaterPublishIsOnItsWay(t *testing.T) {
	left := make(chan struct{})
	ledger := &lateLedger{leave: sync.OnceFunc(func() { close(left) })}
	worker := startWorker(t, ledger, sandbox.Resources{Slots: 1, CPUMillis: 1000, MemoryMiB: 512})
	_, err := worker.Drain(t.Context(), &apiv1.DrainRequest{Worker: "a"})
	require.NoError(t, err)
	select {
	case <-left:
	case <-time.After(30 * time.Second):
		t.Fatal("the worker has not left")
	}
}
