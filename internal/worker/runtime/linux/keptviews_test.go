package linux

import (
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
	for berth, idleFor := range []time.Duration{0, 0, viewIdleFor, time.Hour} {
		file, err := os.Open(os.DevNull)
		require.NoError(t, err)
		k.keep(viewKey{berth: strconv.Itoa(berth)}, keptView{namespace: file, usedAt: now.Add(-idleFor)})
	}
	k.dropIdle(now)
	require.Len(t, k.views, 2)
	require.Contains(t, k.views, viewKey{berth: "0"})
	k.dropIdle(now.Add(time.Hour))
	require.Len(t, k.views, 1)
}
