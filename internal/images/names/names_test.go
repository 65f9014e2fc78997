package names

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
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

type silentAtFirst struct {
	nodev1.CollectorClient
	asked atomic.Bool
}

func (s *silentAtFirst) BuildStep(ctx context.Context, _ *nodev1.BuildStepRequest, _ ...grpc.CallOption) (*nodev1.BuildStepResponse, error) {
	if !s.asked.Swap(true) {
		<-ctx.Done()
	}
	return &nodev1.BuildStepResponse{}, ctx.Err()
}

func TestASilentCollectorDoesNotHoldUpATag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		collectors, began := &silentAtFirst{}, time.Now()
		cache := New(Fleet{
			Cells: func() int { return 1 }, Collectors: func(uint32) []string { return []string{"a", "b"} },
			Dial: func(uint32, string) nodev1.CollectorClient { return collectors },
		})
		_, err := cache.FindBuilt(t.Context(), &nodev1.BuildStepRequest{})
		require.NoError(t, err)
		require.Equal(t, readPatience, time.Since(began))
	})
}

func TestACallThatASlowStoreProlongsGetsThrough(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := New(Fleet{
			Cells: func() int { return 1 }, Collectors: func(uint32) []string { return []string{"a", "b"} },
			Dial: func(uint32, string) nodev1.CollectorClient { return nil },
		})
		require.NoError(t, cache.CallAny(t.Context(), "tag", func(ctx context.Context, _ nodev1.CollectorClient) error {
			time.Sleep(2 * storeTimeout)
			return ctx.Err()
		}))
	})
}
