package scheduler

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyCellsThatAreBehindAreGivenNoMore(t *testing.T) {
	b := backlogs{cells: make([]backlog, 3)}
	b.add(0, 0, minOverdue)
	require.False(t, b.tooLong(0))
	b.add(1, 0, 1)
	require.True(t, b.tooLong(0))
	require.True(t, b.tooLong(1))
	require.False(t, b.tooLong(2))

	b.add(0, 0, -minOverdue)
	require.False(t, b.tooLong(1), "nothing lingers once they have ended")
}

func TestHedgesAreEarnedByAnswers(t *testing.T) {
	b := newHedgeBudget()
	b.free.SetBurst(0)
	for range maxSavedHedges {
		require.True(t, b.spend())
	}
	require.False(t, b.spend())
	for range 4 {
		b.earn()
	}
	require.True(t, b.spend())
	require.False(t, b.spend())
}
