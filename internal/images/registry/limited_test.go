package registry

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/go-containerregistry/pkg/name"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestARegistryAtItsLimitGetsNoMoreRequestsForManyImagesThanForOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all rateLimits
		limitOf := func(image string, auth *apiv1.RegistryAuth) *rateLimit {
			repository, err := name.NewRepository(image)
			require.NoError(t, err)
			return all.of(repository, auth)
		}
		limits := make([]*rateLimit, 100)
		for i := range limits {
			limits[i] = limitOf(fmt.Sprint("registry.test/task", i), nil)
		}
		// askFor asks for every image each second, and counts the requests that get through.
		askFor := func(length time.Duration, status int) (requests int) {
			for range length / time.Second {
				for _, limit := range limits {
					if limit.check() == nil {
						requests++
						limit.note(&http.Response{StatusCode: status})
					}
				}
				time.Sleep(time.Second)
			}
			return requests
		}
		require.LessOrEqual(t, askFor(5*time.Minute, http.StatusTooManyRequests), len(limits)+30)
		require.NoError(t, limitOf("registry.test/other", nil).check())
		require.NoError(t, limitOf("registry.test/task1", &apiv1.RegistryAuth{Username: "other"}).check())

		askFor(probePauses.Longest+probeFor+time.Second, http.StatusOK)
		require.Equal(t, len(limits), askFor(time.Second, http.StatusOK))

		askFor(time.Second, http.StatusTooManyRequests)
		askFor(probePauses.First+probeFor, http.StatusOK)
		require.Equal(t, len(limits), askFor(time.Second, http.StatusOK), "a short limit costs little time")
	})
}

func TestA429WithNoRetryAfterIsHeeded(t *testing.T) {
	source := withManifests(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusTooManyRequests) })
	_, withdrawn, err := source.Digest(t.Context())
	require.ErrorContains(t, err, "429")
	require.False(t, withdrawn)
	require.NotZero(t, source.transport.limit.tripped)
}

func TestARegistryThatIsDownGetsNoMoreLookUpsForManyImagesThanForAFew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all rateLimits
		limits := make([]*rateLimit, 1000)
		for i := range limits {
			repository, err := name.NewRepository(fmt.Sprint("registry.test/task", i))
			require.NoError(t, err)
			limits[i] = all.of(repository, nil)
		}
		askFor := func(seconds int, answer error) (lookUps int) {
			for range seconds {
				time.Sleep(time.Second)
				for _, limit := range limits {
					if limit.checkOutage() == nil {
						lookUps++
						limit.noteOutage(answer)
					}
				}
			}
			return lookUps
		}
		require.LessOrEqual(t, askFor(60, sandbox.Unavailable("down")), len(limits)+outageLookUpsAtOnce+60*outageLookUpsPerS)
		require.Equal(t, len(limits), askFor(1, nil), "the first answer lets all ask again")
	})
}

func TestA503IsRepeatedWithoutAskingAgain(t *testing.T) {
	var requests atomic.Int64
	source := withManifests(t, func(w http.ResponseWriter, _ *http.Request) {
		requests.Add(1)
		w.WriteHeader(http.StatusServiceUnavailable)
	})
	source.transport.limit.breaker.inOutage = rate.NewLimiter(0, 0)
	_, _, first := source.Digest(t.Context())
	asked := requests.Load()
	_, withdrawn, err := source.Digest(t.Context())
	require.ErrorContains(t, err, "503")
	require.Equal(t, first, err)
	require.False(t, withdrawn)
	require.Equal(t, asked, requests.Load())
}
