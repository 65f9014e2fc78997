package load

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestWhatACallLeavesRunningOutlivesItsCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &Generator{inFlight: make(chan struct{}, 1), unstarted: make(chan struct{}, 1)} // it keeps no idle caller
		load, giveUp := context.WithCancel(t.Context())
		var racer context.Context
		g.spawn(load, func(ctx context.Context) { racer = ctx })
		synctest.Wait()
		require.NoError(t, racer.Err())
		giveUp()
		require.Error(t, racer.Err())
	})
}
