package worker

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A drainLedger can hold a drain up, by answering none of its publishes.
type drainLedger struct {
	yesLedger
	holdsUp     bool
	reached     func()
	saidDrained atomic.Bool
}

func (l *drainLedger) Publish(ctx context.Context, req *nodev1.PublishRequest) (*nodev1.PublishResponse, error) {
	switch {
	case req.Leaving:
		l.saidDrained.Store(req.Draining)
		l.reached()
	case req.Draining && l.holdsUp:
		l.reached()
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return &nodev1.PublishResponse{Number: req.Number, Renewed: true, Panel: &nodev1.Panel{Epoch: 1, Base: 1}}, nil
}

func TestAGoodbyeSaysDrainingOnlyIfTheDrainIsComplete(t *testing.T) {
	for name, holdsUp := range map[string]bool{"it drains": false, "it is stopped as it drains": true} {
		reached := make(chan struct{})
		ledger := &drainLedger{holdsUp: holdsUp, reached: sync.OnceFunc(func() { close(reached) })}
		t.Run(name, func(t *testing.T) { // whose end stops the worker
			worker := startWorker(t, ledger, sandbox.Resources{Slots: 1, CPUMillis: 1000, MemoryMiB: 512})
			_, _ = worker.Drain(t.Context(), &apiv1.DrainRequest{Worker: "a"}) // it may leave before it answers
			<-reached
		})
		require.Equal(t, !holdsUp, ledger.saidDrained.Load(), name)
	}
}
