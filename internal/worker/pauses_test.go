package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAWorkerIsBehindForAWhileAfterAPause(t *testing.T) {
	var p pauses
	start := time.Now()
	at := func(ms time.Duration) bool { return p.justWoke(start.Add(ms * time.Millisecond)) }
	require.False(t, at(0))
	require.False(t, at(1000))
	require.True(t, at(8000))
	require.True(t, at(8900))
	require.False(t, at(9100))
}
