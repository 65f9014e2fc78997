package worker

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A repairedLedger ends its worker's incarnation when it is told, and takes reports of losses only when it is told.
type repairedLedger struct {
	yesLedger

	mu                 sync.Mutex
	life               uint64
	incarnation, ended uint32
	running, adopts    bool
	reports            int
	adopted            []*nodev1.Binding
	fenced             bool
	secret             []byte
	latest             *nodev1.PublishRequest
}

func (l *repairedLedger) panel() *nodev1.Panel { return &nodev1.Panel{Life: l.life, Epoch: 1} }

func (l *repairedLedger) Join(_ context.Context, req *nodev1.JoinRequest) (*nodev1.JoinResponse, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.incarnation, l.secret = l.ended+1, req.CloneVT().Secret
	return &nodev1.JoinResponse{Incarnation: l.incarnation, Panel: l.panel()}, nil
}

func (l *repairedLedger) Publish(_ context.Context, req *nodev1.PublishRequest) (*nodev1.PublishResponse, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if req.Incarnation <= l.ended {
		return &nodev1.PublishResponse{Number: req.Number, Ended: true, Panel: l.panel()}, nil
	}
	l.latest = req.CloneVT()
	for _, change := range req.Changes {
		l.running = l.running || change.State == apiv1.State_running
	}
	return &nodev1.PublishResponse{Number: req.Number, Renewed: true, Panel: l.panel()}, nil
}

func (l *repairedLedger) Decide(_ context.Context, req *nodev1.DecideRequest) (*nodev1.DecideResponse, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return &nodev1.DecideResponse{Winners: req.Candidates, Panel: l.panel()}, nil
}

func (l *repairedLedger) Adopt(_ context.Context, req *nodev1.AdoptRequest) (*apiv1.Empty, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.reports++
	if !l.adopts {
		return nil, sandbox.Unavailable("not yet")
	}
	l.adopted, l.fenced = req.CloneVT().Winners, req.Fenced
	return &apiv1.Empty{}, nil
}

func (l *repairedLedger) change(change func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change()
}

func (l *repairedLedger) await(t *testing.T, holds func() bool) {
	require.Eventually(t, func() (held bool) {
		l.change(func() { held = holds() })
		return held
	}, time.Minute, time.Millisecond)
}

// startAndFence runs a sandbox, and then ends its incarnation. The worker's next is in the given life.
func (l *repairedLedger) startAndFence(t *testing.T, nextLife uint64) *nodev1.Binding {
	worker := startWorker(t, l, sandbox.Resources{Slots: 1, CPUMillis: 1000, MemoryMiB: 512})
	spec := &sandbox.Spec{Run: "run", Key: "key", Command: []string{"sleep", "600"}}
	require.NoError(t, sandbox.Normalize(spec))
	winner := place(t, worker, spec).Placements[0].Winner
	l.await(t, func() bool { return l.running })
	l.change(func() { l.life, l.ended = nextLife, l.incarnation })
	return winner
}

func TestAWorkerTellsANewLifeOfTheSandboxesThatItsFenceKilled(t *testing.T) {
	t.Parallel()
	l := &repairedLedger{life: 1}
	winner := l.startAndFence(t, 2)
	l.await(t, func() bool { return l.reports > 0 && l.latest.Incarnation > l.ended && l.latest.Number > 1 })
	l.change(func() {
		require.True(t, l.latest.EarlierNews, "the ledger must wait for the report")
		l.adopts = true
	})
	l.await(t, func() bool { return !l.latest.EarlierNews })
	l.change(func() {
		require.Len(t, l.adopted, 1)
		got := l.adopted[0]
		require.Equal(t, sandbox.IDOf(winner.Id), sandbox.IDOf(got.Id))
		key := sandbox.KeyOf(&sandbox.Spec{Run: "run", Key: "key"})
		require.Equal(t, []any{key[:], winner.SpecHash, "run", "a"}, []any{got.Key, got.SpecHash, got.Run, got.Worker})
		require.True(t, l.fenced)
		require.NotEmpty(t, l.secret)
		require.Equal(t, got.SealFor(l.secret), got.Seal)
	})
}

func TestAWorkerLeavesItsLossesToTheLifeThatFencedIt(t *testing.T) {
	t.Parallel()
	l := &repairedLedger{life: 1}
	l.startAndFence(t, 1)
	l.await(t, func() bool { return l.latest.Incarnation > l.ended && !l.latest.EarlierNews })
	l.change(func() { require.Zero(t, l.reports) })
}
