package names

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// The cache is outside the budget for calls.
func TestPasswordsAreNotKept(t *testing.T) {
	const names, passwordBytes = 1000, 16 << 10
	cache, before := New(Fleet{Cells: func() int { return 0 }}), liveBytes()
	for i := range names {
		_, err := cache.Prepare(t.Context(), &apiv1.PrepareImageRequest{Image: "image", RegistryAuth: &apiv1.RegistryAuth{Password: fmt.Sprint(i, strings.Repeat("x", passwordBytes))}})
		require.ErrorContains(t, err, "no collector")
	}
	require.Less(t, liveBytes()-before, int64(names*passwordBytes/4))
	require.Len(t, cache.names, names)
}
