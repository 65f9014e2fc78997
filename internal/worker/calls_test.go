package worker

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/lease"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// doubtfulLedger gives each key to a sandbox that may have expired.
type doubtfulLedger struct {
	yesLedger
	candidates chan sandbox.ID
}

func (l doubtfulLedger) Decide(ctx context.Context, req *nodev1.DecideRequest) (*nodev1.DecideResponse, error) {
	resp, err := l.yesLedger.Decide(ctx, req)
	for _, winner := range resp.Winners {
		if winner.Id != nil {
			l.candidates <- sandbox.IDOf(winner.Id)
			winner.Id.Incarnation++
			winner.Doubtful = true
		}
	}
	return resp, err
}

func TestACallInAnAbandonedCandidateSaysThatItWasLost(t *testing.T) {
	ledger := doubtfulLedger{candidates: make(chan sandbox.ID, 100)}
	worker := startWorker(t, ledger, sandbox.Resources{Slots: 1, CPUMillis: 1000, MemoryMiB: 512})
	spec := &sandbox.Spec{Command: []string{"true"}}
	require.NoError(t, sandbox.Normalize(spec))
	require.False(t, place(t, worker, spec).Placements[0].Fresh)
	_, err := worker.Inspect(t.Context(), &apiv1.SandboxRequest{Id: (<-ledger.candidates).String()})
	require.Equal(t, apiv1.Error_lost, apiv1.ErrorOf(err).GetCode())
}

func TestACallInAFencedSandboxSaysThatItWasLostOnceItsStatusDoes(t *testing.T) {
	id, l := sandbox.ID{Incarnation: 1, Seq: 1}, lease.New("w", &nodev1.JoinResponse{})
	w := &worker{losses: []loss{{binding: &nodev1.Binding{Id: id.Proto()}, lease: l}}}
	_, err := w.find(id.String())
	require.Equal(t, apiv1.Error_lost, apiv1.ErrorOf(err).GetCode())
	l.Acknowledged(&nodev1.PublishResponse{Number: l.Next(time.Now()).Number}, time.Now())
	_, err = w.find(id.String())
	require.Equal(t, apiv1.Error_unavailable, apiv1.ErrorOf(err).GetCode())
}
