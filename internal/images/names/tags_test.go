package names

import (
	"context"
	"errors"
	"fmt"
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

// A script stands for every collector. With no answer they are down.
type script struct {
	nodev1.CollectorClient
	mu     sync.Mutex
	answer *nodev1.PrepareImageResponse
	delay  time.Duration
	calls  int
	known  *nodev1.Image // in the last call
}

func (s *script) PrepareImage(ctx context.Context, req *nodev1.PrepareImageRequest, _ ...grpc.CallOption) (*nodev1.PrepareImageResponse, error) {
	s.mu.Lock()
	answer, delay := s.answer.CloneVT(), s.delay
	s.calls++
	s.known = req.Known
	s.mu.Unlock()
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(delay):
	}
	if answer == nil {
		return nil, errors.New("down")
	}
	return answer, nil
}

func (s *script) say(answer *nodev1.PrepareImageResponse) {
	synctest.Wait()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.answer = answer
}

func (s *script) cache() *Cache {
	return New(Fleet{
		Cells:      func() int { return 7 },
		Collectors: func(uint32) []string { return []string{"a", "b"} },
		Dial:       func(uint32, string) nodev1.CollectorClient { return s },
	})
}

func ready(digest string, confirmedMs int64) *nodev1.PrepareImageResponse {
	return &nodev1.PrepareImageResponse{Image: &nodev1.Image{Digest: digest, File: &nodev1.ImageFile{}, ConfirmedMs: confirmedMs}, GoodForMs: 29_000}
}

// glance is a pull that does not wait.
var glance = &apiv1.PrepareImageRequest{Image: "task", WaitedS: new(0.0)}

// pinned returns the digest that a create gets, or nothing if it is refused.
func pinned(c *Cache, image string) string {
	spec := &sandbox.Spec{Image: image, Command: []string{"true"}}
	c.Pin(context.Background(), []*sandbox.Spec{spec})
	return sandbox.PinnedImage(spec).GetDigest()
}

func TestAnImageIsNotUsedLongAfterItsRegistryWasAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &script{answer: ready("old", 1)}
		c := s.cache()
		require.Equal(t, "old", pinned(c, "task"))
		s.say(&nodev1.PrepareImageResponse{Status: &apiv1.Image{Step: "asking its registry"}})
		status, err := c.Prepare(t.Context(), glance)
		require.NoError(t, err)
		require.False(t, status.Ready, "a pull waits for the check")
		time.Sleep(20 * time.Second)
		require.Equal(t, "old", pinned(c, "task"))
		time.Sleep(10 * time.Second)
		require.Empty(t, pinned(c, "task"))
		synctest.Wait()
	})
}

func TestATagDoesNotGoBackwardsAndOutlivesItsCollectors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &script{answer: ready("new", 2)}
		c := s.cache()
		require.Equal(t, "new", pinned(c, "task"))
		for _, answer := range []*nodev1.PrepareImageResponse{ready("old", 1), nil} {
			s.say(answer)
			for range 100 {
				time.Sleep(time.Second)
				require.Equal(t, "new", pinned(c, "task"))
			}
		}
		synctest.Wait()
	})
}

func TestSpellingsOfANameAreOneName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &script{answer: ready("any", 1)}
		c := s.cache()
		for _, spelling := range []string{"task", "task:latest", "library/task", "docker.io/library/task:latest"} {
			require.Equal(t, "any", pinned(c, spelling))
		}
		require.Equal(t, 1, s.calls)
	})
}

func TestEachOfManyDigestsIsAskedAboutOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const names = 20_000
		s := &script{answer: ready("any", 1)}
		s.answer.GoodForMs = uint32(time.Hour.Milliseconds())
		c := s.cache()
		for range 2 {
			for i := range names {
				require.Equal(t, "any", pinned(c, fmt.Sprintf("task@sha256:%064d", i)))
			}
			time.Sleep(10 * time.Minute)
		}
		require.Equal(t, names, s.calls)
	})
}

func BenchmarkPin(b *testing.B) {
	for _, names := range []int{100, 100_000} {
		s := &script{answer: ready("any", 1)}
		c, n := s.cache(), 0
		pin := func() {
			n++
			pinned(c, fmt.Sprintf("task@sha256:%064d", n*7919%names))
		}
		for range names {
			pin()
		}
		b.Run(fmt.Sprint(names), func(b *testing.B) {
			for b.Loop() {
				pin()
			}
		})
	}
}

func TestAStalledCollectorKeepsTheImageThatItMayBeConverting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &script{answer: ready("any", 1), delay: 2 * askTimeout}
		_, err := s.cache().Prepare(t.Context(), glance)
		require.NoError(t, err)
		require.Equal(t, 1, s.calls)
	})
}

// Or a second collector that can reach neither the registry nor the store would give the image before it.
func TestTheLastImageIsRememberedUntilItIsWithdrawn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &script{answer: ready("last", 2)}
		c := s.cache()
		knownAfter := func(answer *nodev1.PrepareImageResponse) string {
			s.say(answer)
			for range 2 {
				_, _ = c.Prepare(t.Context(), glance)
			}
			return s.known.GetDigest()
		}
		require.Equal(t, "last", pinned(c, "task"))
		next := &apiv1.Image{Digest: "next"}
		require.Equal(t, "last", knownAfter(&nodev1.PrepareImageResponse{Status: next}))
		require.Equal(t, "last", knownAfter(&nodev1.PrepareImageResponse{Status: next, Error: sandbox.BadRequest("it is damaged")}))
		require.Empty(t, knownAfter(&nodev1.PrepareImageResponse{Error: sandbox.BadRequest("it does not exist")}))
	})
}

// Each of its calls needs a check of its own, so it would otherwise never have an answer from a slow registry.
func TestAPullThatDoesNotSayWhenItBeganWaitsForTheRegistry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &script{answer: &nodev1.PrepareImageResponse{Status: &apiv1.Image{Step: "asking its registry"}}}
		time.AfterFunc(5*time.Second+time.Millisecond, func() { s.say(ready("new", 1)) })
		status, err := s.cache().Prepare(t.Context(), &apiv1.PrepareImageRequest{Image: "task"})
		require.NoError(t, err)
		require.Equal(t, "new", status.Digest)
	})
}

func TestACreateGetsNoEarlierImageThanAPullThroughAnotherScheduler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &script{answer: ready("old", 1)}
		c := s.cache()
		require.Equal(t, "old", pinned(c, "task"))
		pulled, err := (&script{answer: ready("new", 2)}).cache().Prepare(t.Context(), glance)
		require.NoError(t, err)
		afterPull := func() string {
			spec := &sandbox.Spec{Image: "task", Idle: true, AfterPull: pulled.Pull}
			c.Pin(t.Context(), []*sandbox.Spec{spec})
			return sandbox.PinnedImage(spec).GetDigest()
		}
		require.Empty(t, afterPull(), "its collector is behind too")
		require.Equal(t, "old", pinned(c, "task"), "other creates do not wait")
		s.say(ready("new", 2))
		require.Equal(t, "new", afterPull())
	})
}

func TestWithoutCollectorsOnlyATagInUseIsAnsweredFromMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &script{answer: ready("old", 1)}
		c := s.cache()
		require.Equal(t, "old", pinned(c, "task"))
		s.say(nil)
		_, err := c.Prepare(t.Context(), glance)
		require.Equal(t, apiv1.Error_unavailable, apiv1.ErrorOf(err).GetCode(), "a pull")
		require.Equal(t, "old", pinned(c, "task"))
		time.Sleep(35 * time.Second)
		for range 3 {
			require.Empty(t, pinned(c, "task"))
			time.Sleep(time.Second)
		}
		s.say(ready("new", 2))
		require.Equal(t, "new", pinned(c, "task"))
	})
}
