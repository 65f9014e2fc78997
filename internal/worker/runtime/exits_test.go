package runtime

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/timing"
)

func TestExitsGoOneAtATimeAndTheirWaitIsKnown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q ExitQueue
		var order []int
		for n := range 3 {
			go q.InTurn(func() {
				order = append(order, n)
				time.Sleep(time.Minute)
			})
			time.Sleep(time.Second)
		}
		require.Equal(t, 2*time.Second, q.LongestWait())
		time.Sleep(time.Minute)
		require.Equal(t, time.Minute+time.Second, q.LongestWait())
		time.Sleep(2 * time.Minute)
		require.Zero(t, q.LongestWait())
		q.InTurn(func() { require.Equal(t, []int{0, 1, 2}, order) })
	})
}

func TestABacklogStopsYieldingBeforeStatusesAreLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := ExitQueue{worked: yieldAfter}
		q.join()
		q.join()
		time.Sleep(time.Second)
		require.True(t, q.shouldYield())
		time.Sleep(timing.StatusLag - 2*time.Second)
		require.False(t, q.shouldYield())
	})
}
