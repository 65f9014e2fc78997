package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestCreatesAreDatedByTheClockOfASchedulerThatHasRefusedADate(t *testing.T) {
	var refusals atomic.Int32
	anHourAhead := func(ctx context.Context, req any, _ *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
		now := time.Now().Add(time.Hour)
		if batch, ok := req.(*apiv1.CreateBatchRequest); ok && now.Sub(time.UnixMicro(batch.Date.GetSentUs())).Abs().Seconds() > batch.Date.GetGoodForS() {
			refusals.Add(1)
			err := sandbox.Unavailable("too old")
			err.SchedulerTimeUs = new(now.UnixMicro())
			return nil, err
		}
		return next(ctx, req)
	}
	s := &scripted{fail: func(context.Context, string, int) *apiv1.Error { return nil }}
	c, err := client.New(client.Config{URLs: []string{serve(t, s, grpc.UnaryInterceptor(anHourAhead))}, SilentAfter: time.Minute})
	require.NoError(t, err)
	defer c.Close()
	for range 3 {
		_, err := c.Create(t.Context(), &apiv1.CreateRequest{})
		require.NoError(t, err)
	}
	require.EqualValues(t, 1, refusals.Load())
}
