package awake

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/pulse"
)

func TestAPauseIsWholeThoughItsCallsAreReadLatestFirst(t *testing.T) {
	clock := Clock{pulse: pulse.New(awakeTick, 0, 0), lookedAt: time.Now()}
	for ago := 500 * time.Millisecond; ago <= 4*time.Second; ago += 500 * time.Millisecond {
		clock.Hold(time.Now().Add(-ago))
	}
	require.GreaterOrEqual(t, clock.LongestPauseAfter(0), 4*time.Second)
}
