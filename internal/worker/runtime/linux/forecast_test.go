package linux

import (
	goruntime "runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWorkersPrepareByTheirSharesOfRecentStartsAndThenStop(t *testing.T) {
	var starts atomic.Int64
	busy, quiet, now := &forecast{hostStarts: &starts}, &forecast{hostStarts: &starts}, time.Now()
	wanted := func(f *forecast, inUse int) int {
		ready, _, _ := f.wanted(now, inUse)
		return ready
	}
	require.Zero(t, wanted(busy, 0))
	busy.noteStart(now, demand{})
	require.Equal(t, aheadPerStart, wanted(busy, 0))

	all := aheadPerCore * goruntime.NumCPU()
	for range all {
		for _, f := range []*forecast{quiet, busy, busy, busy} {
			f.noteStart(now, demand{})
		}
	}
	require.InDelta(t, all/4, wanted(quiet, 0), 1)
	require.InDelta(t, all*3/4-10, wanted(busy, 10), 1)

	now = now.Add(aheadLasts + time.Second)
	ready, _, isOver := busy.wanted(now, 0)
	require.Zero(t, ready)
	require.True(t, isOver)
}
