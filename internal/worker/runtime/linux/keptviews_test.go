package linux

import (
	"fmt"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIdleViewsAreDroppedButForThoseAskedFor(t *testing.T) {
	var k keptViews
	k.begin(10, 1, 1000)
	defer k.close()
	now := time.Now()
	for slot, idleFor := range []time.Duration{0, 0, viewIdleFor, time.Hour} {
		file, err := os.Open(os.DevNull)
		require.NoError(t, err)
		k.keep(viewKey{slot: strconv.Itoa(slot)}, keptView{namespace: file, usedAt: now.Add(-idleFor)})
	}
	k.dropIdle(now)
	require.Len(t, k.views, 2)
	require.Contains(t, k.views, viewKey{slot: "0"})
	k.dropIdle(now.Add(time.Hour))
	require.Len(t, k.views, 1)
}

func TestTheViewsOfARootThatNobodyUsesMakeWayFirst(t *testing.T) {
	const slots = 20
	kept, busy, unused := keptViews{limit: 2 * slots, views: map[viewKey]keptView{}}, &root{}, &root{}
	defer kept.close()
	keep := func(r *root, slot int, usedAt time.Time) {
		file, err := os.Open(os.DevNull)
		require.NoError(t, err)
		kept.keep(viewKey{r, fmt.Sprint(slot)}, keptView{namespace: file, usedAt: usedAt})
	}
	for slot := range slots {
		keep(busy, slot, time.Time{})
		keep(unused, slot, time.Time{})
		require.NoError(t, kept.find(viewKey{busy, fmt.Sprint(slot)}).namespace.Close())
	}
	for slot := range slots {
		keep(busy, slots+slot, time.Now())
	}
	require.Len(t, kept.views, kept.limit)
	for key := range kept.views {
		require.Same(t, busy, key.root)
	}
}
