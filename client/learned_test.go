package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/client"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestAClientThatOnlyCreatesAsksForTheOtherSchedulers(t *testing.T) {
	var asked atomic.Bool
	s := &scripted{fail: func(context.Context, string, int) *apiv1.Error { return nil }}
	url := serve(t, s, grpc.UnaryInterceptor(func(ctx context.Context, req any, _ *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
		if _, isPing := req.(*apiv1.GetBatchRequest); isPing {
			asked.Store(true)
		}
		return next(ctx, req)
	}))
	c, err := client.New(client.Config{URLs: []string{url}, SilentAfter: time.Hour})
	require.NoError(t, err)
	defer c.Close()
	require.Eventually(t, func() bool {
		_, err := c.Create(t.Context(), &apiv1.CreateRequest{Key: "busy"})
		return err == nil && asked.Load()
	}, 30*time.Second, 10*time.Millisecond)
}
