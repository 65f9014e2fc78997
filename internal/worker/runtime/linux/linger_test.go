package linux

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/rpc/tunnel"
)

func TestAnEndedSandboxsConnectionsLastWhileTheirPeersTakeBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lasts := func(flow *outflow) time.Duration {
			began := time.Now()
			flow.await(t.Context())
			return time.Since(began)
		}
		require.Equal(t, tunnel.Linger, lasts(&outflow{}), "a peer that has every byte, and does not close")

		stalled := &outflow{}
		stalled.unfinished.Add(1)
		require.Equal(t, tunnel.StalledAfter, lasts(stalled))

		const pause, pauses = tunnel.StalledAfter - time.Second, 3
		slow := &outflow{}
		slow.unfinished.Add(1)
		go func() {
			for range pauses {
				time.Sleep(pause)
				slow.reads.Add(1)
			}
			slow.unfinished.Add(-1)
		}()
		require.GreaterOrEqual(t, lasts(slow), pauses*pause+tunnel.Linger)
	})
}
