package pauses

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAProcessIsBehindForAWhileAfterAPause(t *testing.T) {
	w := Watch{Least: 2500 * time.Millisecond, CatchUp: time.Second}
	start := time.Now()
	at := func(ms time.Duration) bool { return w.look(start.Add(ms*time.Millisecond), true) }
	require.False(t, at(0))
	require.False(t, at(1000))
	require.True(t, at(8000))
	require.True(t, at(8900))
	require.False(t, at(9100))
}
