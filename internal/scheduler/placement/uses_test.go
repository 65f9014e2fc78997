package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestASandboxIsUnpublishedUntilItsWorkersMarkHasPassedIt(t *testing.T) {
	const mark = 3*sandbox.SettledModulus + 1
	c := &cell{workers: []*worker{{incarnation: 4}, {incarnation: 7}}, digest: &nodev1.Digest{Settled: []uint32{100, mark % sandbox.SettledModulus}}}
	isUnpublished := (&View{cells: []*cell{c}}).Unpublished()
	for seq := uint64(mark - 3); seq < mark+3; seq++ {
		require.Equal(t, seq >= mark, isUnpublished(sandbox.ID{Incarnation: 7, Seq: seq}), seq)
	}
	require.False(t, isUnpublished(sandbox.ID{Incarnation: 5, Seq: mark}), "its worker has left")
}
