package linux

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/rpc/tunnel"
	"github.com/swarmbox/swarmbox/internal/worker/egress"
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

func TestAPeerThatReadsSlowlyHasTimeToOpenItsWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const windowOpensAfterBytes, bytesPerS = 2 << 20, 2 << 10
		var flow outflow
		flow.gateway.Store(&egress.Gateway{})
		flow.unfinished.Add(1)
		began := time.Now()
		flow.await(t.Context())
		require.Greater(t, time.Since(began), windowOpensAfterBytes/bytesPerS*time.Second)
	})
}
