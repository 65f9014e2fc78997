package worker

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAWitnessLetsVotesGoFirstOnlyAfterAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &worker{}
		waits := func() time.Duration {
			began := time.Now()
			w.letVotesGoFirst(t.Context())
			return time.Since(began)
		}
		require.Zero(t, waits(), "it has no seat")

		watch := newSeatWatch(nil)
		stopped, stop := context.WithCancel(t.Context())
		stop()
		watch.Run(stopped) // it looks once, and then no more, as in a pause
		w.seatWatch.Store(watch)
		require.Zero(t, waits())
		time.Sleep(time.Second)
		for woke := time.Now(); time.Since(woke) < wakingTakes; {
			require.Equal(t, votesFirstFor, waits())
		}
		require.Zero(t, waits())
	})
}

func TestAWokenWitnessKeepsItsCandidatesBackUntilAHedgeCanHaveWon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &worker{}
		waits := func(call context.Context) time.Duration {
			began := time.Now()
			w.headStart(call)()
			return time.Since(began)
		}
		require.Zero(t, waits(t.Context()), "it has no seat")

		watch := newSeatWatch(nil)
		ended, end := context.WithCancel(t.Context())
		end()
		watch.Run(ended)
		w.seatWatch.Store(watch)
		require.Zero(t, waits(t.Context()))
		time.Sleep(time.Second)
		require.Zero(t, waits(ended), "the scheduler has its answer")
		require.Equal(t, hedgesFirstFor, waits(t.Context()))
	})
}
