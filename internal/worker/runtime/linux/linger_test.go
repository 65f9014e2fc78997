package linux

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/worker/egress"
)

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
