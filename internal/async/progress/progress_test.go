package progress

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/async/env"
)

func TestAWatchEndsOnlyOnceNothingMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outer, cancel := Watch(t.Context(), env.Env{}, 2*time.Second)
		defer cancel()
		inner, cancel := Watch(outer, env.Env{}, time.Minute)
		defer cancel()
		require.False(t, MovedWithin(inner, time.Hour))
		for range 1000 {
			time.Sleep(time.Second)
			Note(inner)
		}
		require.NoError(t, inner.Err())
		require.True(t, MovedWithin(outer, time.Second))
		began := time.Now()
		<-inner.Done()
		require.Equal(t, 2*time.Second, time.Since(began))
		require.Equal(t, ErrStalled, Explain(inner, inner.Err()))
	})
}
