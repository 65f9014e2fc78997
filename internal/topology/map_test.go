package topology

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

func TestEveryKeyKeepsTheHomeThatItHadIn040(t *testing.T) {
	for _, cells := range []int{1, 2, 3, 7, 30, 100, MinRanges + 1} {
		for range 1000 {
			hash := rand.Uint64()
			key := sandbox.KeyFrom(binary.BigEndian.AppendUint64(nil, hash))
			require.EqualValues(t, hash%uint64(cells), key.Home(FirstHomes(cells)))
		}
	}
}

func TestNewAddressesMakeTheNextVersionOfTheSameMap(t *testing.T) {
	first := Ledgers{{"a:1"}, {"b:1"}}.FirstMap([]string{"x", "y"})
	require.True(t, Ledgers{{"a:1"}, {"b:1"}}.AreIn(first))
	require.False(t, Ledgers{{"a:1"}, {"c:1"}}.AreIn(first))
	next := Ledgers{{"a:1"}, {"c:1"}}.Readdress(Next(first, 1))
	require.Equal(t, []any{first.Id, uint64(2), "y", []string{"c:1"}}, []any{next.Id, next.Version, next.Cells[1].Id, next.Cells[1].Members})
	require.NotEqual(t, first.Id, Ledgers{{"a:1"}, {"b:1"}}.FirstMap([]string{"x", "z"}).Id)
}

func TestANodeRefusesAMapThatItCannotFollow(t *testing.T) {
	ledgers := Ledgers{{"a:1"}, {"b:1"}}
	m := ledgers.FirstMap([]string{"x", "y"}).CloneVT()
	require.NoError(t, ledgers.CheckMap(m))
	require.ErrorContains(t, ledgers[:1].CheckMap(m), "does not place keys")
	m.Homes[0] = 1
	require.ErrorContains(t, ledgers.CheckMap(m), "does not place keys")
	m.FeatureLevel = FeatureLevel + 1
	require.ErrorContains(t, ledgers.CheckMap(m), "upgrade this node")
}

func TestAMapSaysWhichOfTwoChangesWasMade(t *testing.T) {
	first := Ledgers{{"a:1"}}.FirstMap([]string{"x"})
	won, lost := Next(first, 1), Next(first, 2)
	require.False(t, Follows(Next(lost, 3), won), "it has the right version, but another parent")
	m := won
	for nonce := range uint64(changesKept) {
		require.NoError(t, CheckMade(won, m))
		require.ErrorContains(t, CheckMade(lost, m), "nothing was changed")
		require.True(t, Follows(Next(m, nonce), m))
		m = Next(m, nonce)
	}
	require.ErrorContains(t, CheckMade(won, m), "no longer says")
}
