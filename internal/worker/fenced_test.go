package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/timing"
	"github.com/swarmbox/swarmbox/internal/worker/lease"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestAWorkerNamesAFencedSandboxOnlyOnceNoLedgerCanCallItLive(t *testing.T) {
	w, req := &worker{}, &nodev1.StatusRequest{}
	for seq, silence := range []time.Duration{timing.LostWithin, timing.FenceWithin} {
		l, heardAt := lease.New("a", &nodev1.JoinResponse{}), time.Now().Add(-silence)
		l.Acknowledged(&nodev1.PublishResponse{Number: l.Next(heardAt).Number, Renewed: true}, heardAt)
		id := &nodev1.ID{Incarnation: 1, Seq: uint64(seq)}
		w.losses, req.Ids = append(w.losses, loss{binding: &nodev1.Binding{Id: id, Run: "run"}, lease: l}), append(req.Ids, id)
	}
	req.Ids = append(req.Ids, &nodev1.ID{Incarnation: 1, Seq: 9})

	resp, err := w.Fenced(t.Context(), req)
	require.NoError(t, err)
	require.Equal(t, "run", resp.Statuses[0].Sandbox.GetRun())
	require.Nil(t, resp.Statuses[1].Sandbox)
	require.Nil(t, resp.Statuses[2].Sandbox, "it may have exited")
}
