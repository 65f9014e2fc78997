package guard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestACostlyCountPutsTheNextOffButNotForLong(t *testing.T) {
	const counted = time.Minute
	for cost, dueAfter := range map[time.Duration]time.Duration{
		0:                     20 * time.Millisecond,
		10 * time.Millisecond: 100 * time.Millisecond,
		time.Second:           2020 * time.Millisecond,
		time.Hour:             2020 * time.Millisecond,
	} {
		w := &Watch{counted: counted, cost: cost}
		require.False(t, w.isDue(counted+dueAfter-1), "after a count of %v", cost)
		require.True(t, w.isDue(counted+dueAfter), "after a count of %v", cost)
		require.True(t, w.isDue(counted-dueAfter), "processes that end take their CPU with them")
	}
}
