package worker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/lease"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestAFencedWorkerSaysNothingOfItsOldSnapshots(t *testing.T) {
	id := sandbox.ID{Incarnation: 1, Seq: 1}
	for _, current := range []*incarnation{{number: 2}, nil} {
		w := &worker{current: current, losses: []loss{{binding: &nodev1.Binding{Id: id.Proto()}, lease: lease.New("w", &nodev1.JoinResponse{})}}}
		_, _, err := w.snapshotsOf(id)
		require.True(t, apiv1.ErrorOf(err).GetRetryable(), "%v", err)
	}
}
