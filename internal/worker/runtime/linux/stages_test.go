package linux

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASandboxThatIsLostAsItStartsStaysSo(t *testing.T) {
	var l life
	live, lost := l.begin(), errors.New("lost")
	require.NoError(t, live.Err())
	l.moveTo(stageSettled, lost)
	l.moveTo(stageRunning, nil)
	require.True(t, l.hasReached(stageSettled))
	require.False(t, l.hasReached(stageGone))
	l.moveTo(stageGone, nil)
	require.Equal(t, lost, context.Cause(live))
}
