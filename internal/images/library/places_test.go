package library

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// newPlace is given up at once when it is told to.
func newPlace(ps *places, registry string, wanted bool) *place {
	began := time.Now()
	p := &place{registry: registry, unwantedFor: func() time.Duration { return time.Since(began) }}
	if wanted {
		p.unwantedFor = func() time.Duration { return 0 }
	}
	p.giveUp = func() { go ps.leave(p) }
	return p
}

func briefly(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	t.Cleanup(cancel)
	return ctx
}

func TestASlowRegistryBlocksNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ps := &places{count: 2}
		require.NoError(t, ps.take(briefly(t), newPlace(ps, "slow", false)))
		require.Error(t, ps.take(briefly(t), newPlace(ps, "slow", true)))
		require.NoError(t, ps.take(briefly(t), newPlace(ps, "sound", true)))

		require.Error(t, ps.take(briefly(t), newPlace(ps, "third", true)))
		time.Sleep(giveUpUnwantedAfter)
		require.NoError(t, ps.take(briefly(t), newPlace(ps, "third", true)), "nobody is asking for the slow one")
		time.Sleep(giveUpUnwantedAfter)
		require.Error(t, ps.take(briefly(t), newPlace(ps, "fourth", true)))
	})
}

func TestOnlyOneTreeIsLarge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ps := &places{count: 4}
		first, second := newPlace(ps, "any", true), newPlace(ps, "any", true)
		require.NoError(t, ps.growLarge(briefly(t), first))
		require.Error(t, ps.growLarge(briefly(t), second))
		ps.leave(first)
		require.NoError(t, ps.growLarge(briefly(t), second))
	})
}
