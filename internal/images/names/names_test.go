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
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swarmbox/swarmbox/internal/sandbox"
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

type failing struct {
	nodev1.CollectorClient
	err error
}

func (f failing) BuildStep(context.Context, *nodev1.BuildStepRequest, ...grpc.CallOption) (*nodev1.BuildStepResponse, error) {
	return nil, f.err
}

func TestADeadCollectorDoesNotHideWhyAnotherRefuses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errs := map[string]error{"live": sandbox.Unavailable("an old copy"), "dead": status.Error(codes.Unavailable, "connection refused")}
		cache := New(Fleet{Dial: func(_ uint32, address string) nodev1.CollectorClient { return failing{err: errs[address]} }})
		live, dead := &nodev1.Peer{Address: "live"}, &nodev1.Peer{Address: "dead"}
		for _, peers := range [][]*nodev1.Peer{{live, dead}, {dead, live}} {
			_, err := Hedge(t.Context(), cache, peers, readPatience, nodev1.CollectorClient.BuildStep, &nodev1.BuildStepRequest{})
			require.ErrorContains(t, err, "an old copy")
		}
	})
}
