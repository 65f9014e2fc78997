package client

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const createTakes, pingTakes, stallLasts = 15 * time.Millisecond, 2 * time.Millisecond, 150 * time.Millisecond

// A stalling scheduler holds its creates until some time, and perhaps its pings.
type stalling struct {
	apiv1.SwarmboxClient
	creates                atomic.Int64
	createsHeld, pingsHeld atomic.Pointer[time.Time]
	refuses                atomic.Bool
}

func sleepPast(until *time.Time, then time.Duration) {
	if until != nil {
		time.Sleep(time.Until(*until))
	}
	time.Sleep(then)
}

func (s *stalling) CreateBatch(context.Context, *apiv1.CreateBatchRequest, ...grpc.CallOption) (*apiv1.Answers, error) {
	s.creates.Add(1)
	sleepPast(s.createsHeld.Load(), createTakes)
	if s.refuses.Load() {
		return &apiv1.Answers{Cells: 8, Answers: []*apiv1.Answer{{Error: &apiv1.Error{Code: apiv1.Error_refused}}}}, nil
	}
	return &apiv1.Answers{Cells: 8, Answers: []*apiv1.Answer{{Sandbox: &apiv1.Sandbox{}}}}, nil
}

func (s *stalling) GetBatch(context.Context, *apiv1.GetBatchRequest, ...grpc.CallOption) (*apiv1.Answers, error) {
	sleepPast(s.pingsHeld.Load(), pingTakes)
	return &apiv1.Answers{Cells: 8}, nil
}

func stallingClient(t *testing.T) (*Client, []*stalling) {
	var config Config
	for i := range 8 {
		config.URLs = append(config.URLs, "127.0.0.1:"+strconv.Itoa(i+1)) // none is dialled
	}
	c, err := New(config)
	require.NoError(t, err)
	t.Cleanup(func() { c.Close() })
	c.cells.Store(8)
	var fakes []*stalling
	for _, s := range c.schedulers {
		fakes = append(fakes, new(stalling))
		s.SwarmboxClient = fakes[len(fakes)-1]
	}
	return c, fakes
}

// throughAStall sends one key's creates, one every 10 ms for as long as its scheduler holds them. It returns the slowest one's time
// to its answer, and how many the other schedulers got.
func throughAStall(t *testing.T, pingsToo bool) (slowest time.Duration, elsewhere int64) {
	c, fakes := stallingClient(t)
	var mu sync.Mutex
	create := func() {
		began := time.Now()
		c.CreateEach(t.Context(), []*apiv1.CreateRequest{{Key: "k"}}, func(_ int, answer Answer) {
			require.NoError(t, answer.Err)
			mu.Lock()
			defer mu.Unlock()
			slowest = max(slowest, time.Since(began))
		})
	}
	for range 20 {
		create()
	}
	var preferred *stalling
	for _, s := range fakes {
		if s.creates.Swap(0) > 0 {
			preferred = s
		}
	}

	until := time.Now().Add(stallLasts)
	if preferred.createsHeld.Store(&until); pingsToo {
		preferred.pingsHeld.Store(&until)
	}
	var creates sync.WaitGroup
	for ; time.Now().Before(until); time.Sleep(10 * time.Millisecond) {
		creates.Go(create)
	}
	creates.Wait()
	preferred.creates.Store(0)
	for _, s := range fakes {
		elsewhere += s.creates.Load()
	}

	time.Sleep(passOverFor)
	create()
	require.EqualValues(t, 1, preferred.creates.Load(), "creates go back to it")
	return slowest, elsewhere
}

func TestAStalledSchedulersCreatesGoToItsStandIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slowest, elsewhere := throughAStall(t, true)
		require.Equal(t, leastOverdue+leastPingPatience+createTakes, slowest)
		require.EqualValues(t, 15, elsewhere)
	})
}

func TestASchedulerThatWaitsForOthersGetsNoSecondCandidates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, elsewhere := throughAStall(t, false)
		require.Zero(t, elsewhere)
	})
}

func TestAStandInsRefusalWaitsForTheStalledSchedulersAnswer(t *testing.T) {
	for refuses, want := range map[bool]error{true: ErrRefused, false: nil} {
		synctest.Test(t, func(t *testing.T) {
			c, fakes := stallingClient(t)
			create := func() error {
				_, err := c.WithPatience(0, -1).Create(t.Context(), &apiv1.CreateRequest{Key: "k"})
				return err
			}
			for range 20 {
				require.NoError(t, create())
			}
			until := time.Now().Add(stallLasts)
			for _, s := range fakes {
				isPreferred := s.creates.Swap(0) > 0
				if s.refuses.Store(refuses || !isPreferred); isPreferred {
					s.createsHeld.Store(&until)
					s.pingsHeld.Store(&until)
				}
			}
			require.ErrorIs(t, create(), want)
			var attempts int64
			for _, s := range fakes {
				attempts += s.creates.Load()
			}
			require.EqualValues(t, 2, attempts)
			time.Sleep(passOverFor)
		})
	}
}
