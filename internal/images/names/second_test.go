package names

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// frozenFirst stands for two collectors, of which the one that is asked first takes some seconds.
type frozenFirst struct {
	nodev1.CollectorClient
	second *nodev1.PrepareImageResponse

	mu           sync.Mutex
	onlyIfPulled []bool // of each call
}

const frozenFor = 4 * time.Second

func (f *frozenFirst) PrepareImage(_ context.Context, req *nodev1.PrepareImageRequest, _ ...grpc.CallOption) (*nodev1.PrepareImageResponse, error) {
	f.mu.Lock()
	f.onlyIfPulled = append(f.onlyIfPulled, req.OnlyIfPulled)
	isFirst := len(f.onlyIfPulled) == 1
	f.mu.Unlock()
	if !isFirst {
		return f.second, nil
	}
	time.Sleep(frozenFor)
	return ready("first", 1), nil
}

func TestAFrozenCollectorHoldsUpOnlyAnImageThatHasNotBeenPulled(t *testing.T) {
	for name, test := range map[string]struct {
		second      *nodev1.PrepareImageResponse
		soon, later string
	}{
		"pulled":     {ready("second", 1), "second", "second"},
		"not pulled": {&nodev1.PrepareImageResponse{Status: &apiv1.Image{}}, "", "first"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				collectors := &frozenFirst{second: test.second}
				cache := New(Fleet{
					Cells: func() int { return 1 }, Collectors: func(uint32) []string { return []string{"a", "b"} },
					Dial: func(uint32, string) nodev1.CollectorClient { return collectors },
				})
				pinned := func() string {
					spec := &sandbox.Spec{Image: "task", Idle: true}
					cache.Pin(t.Context(), []*sandbox.Spec{spec})
					return sandbox.PinnedImage(spec).GetDigest()
				}
				require.Equal(t, test.soon, pinned())
				time.Sleep(frozenFor)
				require.Equal(t, test.later, pinned())
				require.Equal(t, []bool{false, true}, collectors.onlyIfPulled)
			})
		})
	}
}
