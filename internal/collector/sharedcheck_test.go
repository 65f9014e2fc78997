package collector

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestChecksAreSharedButNoneIsAnsweredByALookThatBeganBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var looks atomic.Int64
		var isWrong atomic.Bool
		s := &sharedCheck{ctx: t.Context(), look: func(context.Context) error {
			looks.Add(1)
			defer time.Sleep(25 * time.Millisecond)
			if isWrong.Load() {
				return errForeignStore
			}
			return nil
		}}
		var calls sync.WaitGroup
		for i := range 10_000 {
			time.Sleep(100 * time.Microsecond)
			isWrong.Store(i >= 5003)
			calls.Go(func() {
				if err := s.check(t.Context()); i >= 5003 {
					assert.ErrorIs(t, err, errForeignStore)
				} else if i < 4800 {
					assert.NoError(t, err)
				}
			})
		}
		calls.Wait()
		require.LessOrEqual(t, looks.Load(), int64(time.Second/checkAtMostEvery)+1)
	})
}

func TestALookThatHangsHoldsUpNoLaterCheckAndEndsWithItsCallers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var looks, ended atomic.Int64
		s := &sharedCheck{ctx: t.Context(), look: func(ctx context.Context) error {
			defer ended.Add(1)
			if looks.Add(1) > 1 {
				return nil
			}
			<-ctx.Done()
			return errors.New("hung")
		}}
		ctx, cancel := context.WithCancel(t.Context())
		go func() { assert.ErrorIs(t, s.check(ctx), context.Canceled) }()
		time.Sleep(time.Millisecond)
		require.NoError(t, s.check(t.Context()))
		cancel()
		synctest.Wait()
		require.EqualValues(t, 2, ended.Load())
	})
}
