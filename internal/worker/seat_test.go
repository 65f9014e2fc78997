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
		require.Equal(t, votesFirstFor, waits())
		require.Zero(t, waits())
	})
}
