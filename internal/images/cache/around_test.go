package cache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAFewLayersThatKeepMissingOnAnIdleLinkGetWindows(t *testing.T) {
	var w windows
	now, stride := time.Now(), int64(windowBytes/4)
	// miss has each layer miss 100 times, a millisecond apart, and counts the windows.
	miss := func(layers []layer, took time.Duration) (count int) {
		for n := range 100 {
			for i := range layers {
				if now = now.Add(time.Millisecond); w.admit(&layers[i], int64(1+n)*stride, now) {
					w.end(now.Add(-took), now, nil)
					count++
				}
			}
		}
		now = now.Add(time.Minute)
		return count
	}
	require.Equal(t, fewLayers*(100-missesBeforeWindows), miss(make([]layer, fewLayers), time.Millisecond))
	require.Zero(t, miss(make([]layer, fewLayers+1), time.Millisecond), "in a launch")
	require.Equal(t, 1, miss(make([]layer, 1), 2*slowWindow), "from a busy source")
	stride = windowBytes
	require.Zero(t, miss(make([]layer, 1), time.Millisecond), "for misses that are far apart")
}
