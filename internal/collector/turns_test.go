package collector

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/results/shipment"
)

func TestTurnsBoundWhatIsOnItsWayAndLapseIfUnused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := newTurns()
		// atOnce gives out turns until one has to wait, and then ends them.
		atOnce := func() (given int) {
			for ; turns.await(t.Context(), "", fmt.Sprint(given), shipment.SegmentBytes); given++ {
				defer turns.begin(fmt.Sprint(given))()
			}
			return given
		}
		require.Equal(t, maxWrites, atOnce())
		require.True(t, turns.await(t.Context(), "", "dies in its turn", backlogBytes))
		time.Sleep(2 * turnLasts)
		require.Equal(t, maxWrites, atOnce())
		require.Empty(t, turns.given)
	})
}

func TestAWorkerHasOnePlaceInLine(t *testing.T) {
	turns := newTurns()
	turns.waiting.Store("greedy", true)
	require.False(t, turns.await(t.Context(), "", "greedy", 1))
	require.True(t, turns.await(t.Context(), "", "other", 1))
}

func TestOneCertificateCannotTakeEveryTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := newTurns()
		for i := range 100 {
			go turns.await(t.Context(), "greedy", fmt.Sprint("greedy-", i), shipment.SegmentBytes)
		}
		synctest.Wait()
		began := time.Now()
		require.True(t, turns.await(t.Context(), "honest", "honest", shipment.SegmentBytes))
		require.Zero(t, time.Since(began))
	})
}

func TestAMachinesManySmallBacklogsNeedNotTakeTurnsInPairs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const workers, backlog, roundTrip = 400, 256 << 10, 1900 * time.Millisecond
		turns, began := newTurns(), time.Now()
		var group sync.WaitGroup
		for i := range workers {
			group.Go(func() {
				for !turns.await(t.Context(), "machine", fmt.Sprint(i), backlog) {
					time.Sleep(roundTrip)
				}
				time.Sleep(roundTrip)
				turns.begin(fmt.Sprint(i))()
			})
		}
		group.Wait()
		require.Less(t, time.Since(began), time.Minute)
	})
}
