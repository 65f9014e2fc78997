package wire

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyNewAcknowledgementsPutATimeoutOff(t *testing.T) {
	var w ackWatch
	now := time.Now()
	look := func(retransmitting bool, bytes uint64) time.Duration {
		now = now.Add(lookEvery)
		w.extend(now, ackState{awaited: true, retransmitting: retransmitting, bytes: bytes})
		return w.extension
	}
	require.Zero(t, look(true, 100), "those may have come before the series")
	require.Zero(t, look(true, 100), "the other end can be heard, but cannot hear")
	require.Greater(t, look(true, 200), 3*lookEvery)
	for bytes := range uint64(10) {
		require.LessOrEqual(t, look(true, 300+bytes), maxExtension)
	}
	require.Zero(t, look(false, 400))
}
