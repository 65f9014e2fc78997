package topology

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestMovesEndInEqualSharesAndNoKeyIsEverInTwo(t *testing.T) {
	const first = 3
	m := Ledgers{{"a:1"}, {"b:1"}, {"c:1"}}.FirstMap([]string{"x", "y", "z"}).CloneVT()
	settle := func() (moved int) {
		for move := NextMove(m, first); move != nil; move = NextMove(m, first) {
			m, moved = Begin(Next(m, 1), move), moved+len(move.Ranges)
			shares := []*nodev1.KeyShare{MovingShare(m, first)}
			for cell := range uint32(len(m.Cells)) {
				share := ShareOf(m, first, cell)
				require.False(t, slices.ContainsFunc(shares, share.Overlaps))
				require.Less(t, share.SizeVT(), 64, "it is sent with every offer")
				shares = append(shares, share)
			}
			for r, home := range m.Homes {
				key, want := binary.BigEndian.AppendUint64(nil, uint64(r)), shares[1+home]
				if m.IsMoving(key) {
					want = shares[0]
				}
				require.True(t, want.Has(key))
			}
			m.Move = nil
			require.True(t, ShareOf(m, first, move.To).Overlaps(shares[0]))
		}
		return moved
	}
	require.Zero(t, settle())
	m.FeatureLevel, m.Cells = ReshapedLevel, append(m.Cells, &nodev1.ClusterMap_Cell{})
	require.InDelta(t, len(m.Homes)/4, settle(), 3, "no range moves twice")
	m.Cells[0].Draining = true
	require.False(t, IsDrained(m, 0))
	settle()
	require.True(t, IsDrained(m, 0))
	require.Equal(t, []int{0, 1366, 1366, 1366}, RangeCounts(m))
}
