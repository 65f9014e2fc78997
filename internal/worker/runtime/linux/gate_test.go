package linux

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWorkersOfAHostShareOneCountOfStarts(t *testing.T) {
	dir := t.TempDir()
	one, err := openStarts(dir)
	require.NoError(t, err)
	other, err := openStarts(dir)
	require.NoError(t, err)

	now := time.Now()
	idle, _ := other.Allows(now, false)
	one.Wait(now, 1)
	busy, _ := other.Allows(now.Add(time.Second), false)
	require.Equal(t, idle-1, busy)
	one.Wait(now, -1)
	again, _ := other.Allows(now.Add(time.Second), false)
	require.Equal(t, idle, again)
}
