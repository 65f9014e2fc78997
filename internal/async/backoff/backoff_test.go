package backoff

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/timing"
)

func TestPausesGrowToTheLongestAndDiffer(t *testing.T) {
	b := Backoff{First: time.Millisecond, Longest: time.Second}
	for range 20 {
		require.LessOrEqual(t, b.Next(), time.Second)
	}
	seen := map[time.Duration]bool{}
	for range 100 {
		pause := b.Next()
		require.InDelta(t, 0.75, pause.Seconds(), 0.25)
		seen[pause] = true
	}
	require.Greater(t, len(seen), 90)
	b.Reset()
	require.LessOrEqual(t, b.Next(), time.Millisecond)
}

func TestAnUrgentLoopStaysQuickOnlyForAHarmlessCut(t *testing.T) {
	b := Backoff{First: time.Millisecond, Urgent: 100 * time.Millisecond, Longest: time.Second}
	for waited := time.Duration(0); waited < timing.HarmlessCut; {
		pause := b.Next()
		require.LessOrEqual(t, pause, b.Urgent)
		waited += pause
	}
	for range 6 {
		b.Next()
	}
	require.GreaterOrEqual(t, b.Next(), b.Longest/2)
}

func TestTriesEndWithTheirContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		tries := 0
		for try := range (Backoff{First: time.Second, Longest: time.Second}).Tries(ctx) {
			require.Equal(t, tries, try)
			tries++
		}
		require.InDelta(t, 15, tries, 5)
	})
}

func TestFailuresHaveTheSameRateHoweverManyLoopsThereAre(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const loops, atOnce, outage = 1000, 4, time.Minute
		turns, mendedAt := NewTurns(atOnce, Backoff{First: time.Second, Longest: time.Second}), time.Now().Add(outage)
		var failures atomic.Int64
		var all sync.WaitGroup
		for range loops {
			all.Go(func() {
				for {
					turn, _ := turns.Take(t.Context())
					if time.Now().After(mendedAt) {
						turn.End(nil)
						return
					}
					failures.Add(1)
					turn.End(context.DeadlineExceeded)
				}
			})
		}
		all.Wait()
		require.LessOrEqual(t, failures.Load(), int64(2*atOnce*outage.Seconds()))
		require.LessOrEqual(t, time.Since(mendedAt), time.Second)
	})
}
