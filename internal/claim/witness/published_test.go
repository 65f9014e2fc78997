package witness

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/timing"
	"github.com/swarmbox/swarmbox/internal/wal/waltest"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestAWitnessWithNoMapGivesNoKeyThatAnotherSeatMayHaveFreed(t *testing.T) {
	w := open(t, waltest.NewDisk(0), 1)
	panel := panelOf(2, nil, w)
	w.Hear(panel, now)
	binding := func(n byte, expired bool) *nodev1.Binding {
		return &nodev1.Binding{Key: bytes.Repeat([]byte{n}, len(sandbox.Key{})), Id: &nodev1.ID{Incarnation: 1, Seq: uint64(n)}, MayHaveExpired: expired}
	}
	req := &nodev1.ClaimRequest{Boot: 1, Epoch: 2, Base: 1, Claims: []*nodev1.Binding{binding(1, false), binding(2, true)}}
	published := NewMerge(panel)
	published.AddPublished(req.Claims)
	w.AnswerFrom(published, now)

	held := w.Claim(req, now).Held
	require.NotNil(t, held[0].Id)
	require.Nil(t, held[1].Id)
	require.Empty(t, w.Claim(req, now.Add(timing.KeyKept)).Held)
}
