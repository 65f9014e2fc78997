package conns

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
		lasts := func(flow *Outflow) time.Duration {
			began := time.Now()
			flow.Await(t.Context())
			return time.Since(began)
		}
		require.Equal(t, tunnel.Linger, lasts(&Outflow{}), "a peer that has every byte, and does not close")

		stalled := &Outflow{}
		stalled.Unfinished.Add(1)
		require.Equal(t, tunnel.StalledAfter, lasts(stalled))

		const pause, pauses = tunnel.StalledAfter - time.Second, 3
		slow := &Outflow{}
		slow.Unfinished.Add(1)
		go func() {
			for range pauses {
				time.Sleep(pause)
				slow.Reads.Add(1)
			}
			slow.Unfinished.Add(-1)
		}()
		require.GreaterOrEqual(t, lasts(slow), pauses*pause+tunnel.Linger)
	})
}

func TestAPeerThatReadsSlowlyHasTimeToOpenItsWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const windowOpensAfterBytes, bytesPerS = 2 << 20, 2 << 10
		var flow Outflow
		flow.Gateway.Store(&egress.Gateway{})
		flow.Unfinished.Add(1)
		began := time.Now()
		flow.Await(t.Context())
		require.Greater(t, time.Since(began), windowOpensAfterBytes/bytesPerS*time.Second)
	})
}
