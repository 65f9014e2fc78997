package linux

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/worker/runtime"
)

func TestLateStartsCutAHostsShareAndItGrowsBackSlowly(t *testing.T) {
	var s sharedGate
	const now, onTime = int64(time.Hour), int64(runtime.MaxStartWait)
	finish := func(waited int64, share float64) { s.noteStart(attempt{beganNs: now - waited, share: share}, now) }

	finish(onTime, 1)
	require.Equal(t, 1.0, s.share(now))
	for range 100 {
		finish(4*onTime, 1)
		finish(2*onTime, 1)
	}
	require.InDelta(t, 0.25, s.share(now), 1e-6, "one burst counts once, by its latest start")
	require.InDelta(t, 0.5, s.share(now+int64(recovery/4)), 1e-6)
	require.Equal(t, 1.0, s.share(now+int64(recovery)))

	finish(2*onTime, 0.25)
	require.InDelta(t, 0.125, s.share(now), 1e-6, "a start that was late even so")
	finish(100*onTime, 1)
	require.InDelta(t, leastShare, s.share(now), 1e-6)
}
