package pool

import (
	goruntime "runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/rootfs"
)

func TestWorkersPrepareByTheirSharesOfRecentStartsAndThenStop(t *testing.T) {
	var starts atomic.Int64
	busy, quiet, now := &Forecast{hostStarts: &starts}, &Forecast{hostStarts: &starts}, time.Now()
	wanted := func(f *Forecast, inUse int) int {
		ready, _, _ := f.wanted(now, inUse)
		return ready
	}
	require.Zero(t, wanted(busy, 0))
	busy.NoteStart(now, 0, nil)
	require.Equal(t, aheadPerStart, wanted(busy, 0))

	all := aheadPerCore * goruntime.NumCPU()
	for range all {
		for _, f := range []*Forecast{quiet, busy, busy, busy} {
			f.NoteStart(now, 0, nil)
		}
	}
	require.InDelta(t, all/4, wanted(quiet, 0), 1)
	require.InDelta(t, all*3/4-10, wanted(busy, 10), 1)

	now = now.Add(aheadLasts + time.Second)
	ready, _, isOver := busy.wanted(now, 0)
	require.Zero(t, ready)
	require.True(t, isOver)
}

func TestAnOperatorsReserveOutlastsTheForecast(t *testing.T) {
	f, root, now := &Forecast{Least: 10, hostStarts: new(atomic.Int64)}, &rootfs.Root{}, time.Now()
	f.NoteStart(now, 64, root)
	_, wanted, isOver := f.wanted(now.Add(time.Hour), 0)
	require.False(t, isOver)
	require.Equal(t, demand{64, root}, wanted)
}
