package linux

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWorkersOfAHostShareOneBudgetOfStarts(t *testing.T) {
	dir := t.TempDir()
	one, err := openGate(dir)
	require.NoError(t, err)
	other, err := openGate(dir)
	require.NoError(t, err)

	var last func()
	for release := one.reserve(); release != nil; release = one.reserve() {
		last = release
	}
	require.Nil(t, other.reserve())
	last()
	require.NotNil(t, other.reserve())
}
