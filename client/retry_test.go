package client_test

import (
	"context"
	"io"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/async/retry"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestRefusedCreatesLeaveTokensForOtherRetries(t *testing.T) {
	const creates = 500
	var arrivals atomic.Int64
	s := &scripted{fail: func(_ context.Context, key string, nth int) *apiv1.Error {
		switch {
		case key != "unanswered":
			arrivals.Add(1)
			return &apiv1.Error{Code: apiv1.Error_refused, Retryable: true, RetryAfterS: 0.02}
		case nth == 1:
			return sandbox.Unavailable("timed out")
		}
		return nil
	}}
	config := client.Config{URLs: []string{serve(t, s)}, RetryRefusedFor: time.Hour, AttemptTimeout: time.Hour, SilentAfter: time.Hour}
	c, err := client.New(config)
	require.NoError(t, err)
	defer c.Close()

	var refused sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	defer refused.Wait()
	defer cancel()
	began := time.Now()
	for i := range creates {
		refused.Go(func() { _, _ = c.Create(ctx, &apiv1.CreateRequest{Key: strconv.Itoa(i)}) })
	}
	// By then they have taken every token that they can.
	require.Eventually(t, func() bool { return arrivals.Load() >= creates+retry.SharedReserve/2+1 }, time.Minute, 10*time.Millisecond)
	tokens := retry.SharedReserve * (1 + time.Since(began).Seconds()/10)
	assert.LessOrEqual(t, float64(arrivals.Load()), creates+tokens+1, "refused creates are still throttled")

	_, err = c.Exec(t.Context(), &apiv1.ExecRequest{Id: "any"}, io.Discard, io.Discard)
	require.NoError(t, err)
	_, err = c.Create(t.Context(), &apiv1.CreateRequest{Key: "unanswered"})
	require.NoError(t, err)
}

// Time would take ten minutes to pay for the retries that are ahead of it.
func TestARefusedCreateDoesNotWaitBehindThoseOfALowerPriority(t *testing.T) {
	const creates = 1000
	var arrivals atomic.Int64
	s := &scripted{fail: func(_ context.Context, key string, nth int) *apiv1.Error {
		if arrivals.Add(1); key == "urgent" && nth > 1 {
			return nil
		}
		return &apiv1.Error{Code: apiv1.Error_refused, Retryable: true, RetryAfterS: 0.02}
	}}
	c, err := client.New(client.Config{URLs: []string{serve(t, s)}, RetryRefusedFor: time.Hour, AttemptTimeout: time.Hour, SilentAfter: time.Hour})
	require.NoError(t, err)
	defer c.Close()
	var refused sync.WaitGroup
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer refused.Wait()
	defer cancel()
	for i := range creates {
		refused.Go(func() { _, _ = c.Create(ctx, &apiv1.CreateRequest{Key: strconv.Itoa(i)}) })
	}
	require.Eventually(t, func() bool { return arrivals.Load() > creates+retry.SharedReserve/2 }, time.Minute, 10*time.Millisecond)
	_, err = c.Create(ctx, &apiv1.CreateRequest{Key: "urgent", Priority: 9})
	require.NoError(t, err)
}

// The server answers retries only in waves, each two fifths larger than the last. Time alone would take minutes to pay for them.
func TestARefusedBurstIsSentAgainEverFasterWhileItIsAccepted(t *testing.T) {
	var waves []*sync.WaitGroup // one for each retry
	for size := retry.SharedReserve / 2; size < 500; size += size * 4 / 10 {
		wave := new(sync.WaitGroup)
		wave.Add(size)
		waves = append(waves, slices.Repeat([]*sync.WaitGroup{wave}, size)...)
	}
	var retries atomic.Int64
	s := &scripted{fail: func(_ context.Context, _ string, nth int) *apiv1.Error {
		if nth == 1 {
			return &apiv1.Error{Code: apiv1.Error_refused, Retryable: true, RetryAfterS: 0.02}
		}
		wave := waves[retries.Add(1)-1]
		wave.Done()
		wave.Wait()
		return nil
	}}
	c, err := client.New(client.Config{URLs: []string{serve(t, s)}, RetryRefusedFor: 90 * time.Second, AttemptTimeout: time.Hour, SilentAfter: time.Hour})
	require.NoError(t, err)
	defer c.Close()

	group, ctx := errgroup.WithContext(t.Context())
	for i := range waves {
		group.Go(func() error {
			_, err := c.Create(ctx, &apiv1.CreateRequest{Key: strconv.Itoa(i)})
			return err
		})
	}
	require.NoError(t, group.Wait())
}

// It is the race detector that fails this. The scripted command is attached again for each byte.
func TestACommandsPidCanBeReadWhileItIsFollowed(t *testing.T) {
	command, err := connect(t, &scripted{}, client.Config{}).StartExec(t.Context(), &apiv1.ExecRequest{Id: "any"})
	require.NoError(t, err)
	var reading sync.WaitGroup
	defer reading.Wait()
	reading.Go(func() { assert.Zero(t, command.Pid) })
	_, err = command.Follow(t.Context(), io.Discard, io.Discard)
	require.NoError(t, err)
}
