package collector

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/collector/shipment"
)

func TestTurnsBoundABacklogAndGiveWayToASlowLedger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := newTurns()
		// atOnce gives out turns until one has to wait, and then ends them.
		atOnce := func() (given int) {
			for ; turns.await(t.Context(), fmt.Sprint(given), shipment.SegmentBytes); given++ {
				defer turns.begin(fmt.Sprint(given))()
			}
			return given
		}
		commits := func(took time.Duration) {
			for range 50 {
				turns.committed(took)
			}
		}
		commits(5 * time.Millisecond)
		require.Equal(t, maxWrites, atOnce())
		commits(200 * time.Millisecond)
		require.Equal(t, 2, atOnce())
		commits(5 * time.Millisecond)
		require.Equal(t, maxWrites, atOnce())

		require.True(t, turns.await(t.Context(), "dies in its turn", backlogBytes))
		time.Sleep(2 * turnLasts)
		require.Equal(t, maxWrites, atOnce())
		require.Empty(t, turns.given)
	})
}
