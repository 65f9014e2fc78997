package library

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func briefly(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	t.Cleanup(cancel)
	return ctx
}

func TestASlowRegistryBlocksNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ps := &places{count: 2}
		slow := &place{registry: "slow"}
		require.NoError(t, ps.take(briefly(t), slow))
		require.Error(t, ps.take(briefly(t), &place{registry: "slow"}))
		require.NoError(t, ps.take(briefly(t), &place{registry: "sound"}))
		require.Error(t, ps.take(briefly(t), &place{registry: "third"}))
		require.Zero(t, slow.waiters.Load())

		taken := make(chan error)
		go func() { taken <- ps.take(briefly(t), &place{registry: "third"}) }()
		synctest.Wait()
		require.NotZero(t, slow.waiters.Load(), "so it is given up if nobody is asking for it")
		ps.leave(slow)
		require.NoError(t, <-taken)
	})
}

func TestOnlyOneTreeIsLarge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ps := &places{count: 4}
		first, second := &place{}, &place{}
		require.NoError(t, ps.growLarge(briefly(t), first))
		require.Error(t, ps.growLarge(briefly(t), second))
		ps.leave(first)
		require.NoError(t, ps.growLarge(briefly(t), second))
	})
}
