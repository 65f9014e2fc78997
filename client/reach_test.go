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

func TestACallLeavesASchedulerOnlyIfAnotherReachesItsSandbox(t *testing.T) {
	for name, reached := range map[string]bool{"it is cut off": true, "the worker stalls": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, giveUp := context.WithTimeout(t.Context(), time.Minute)
			defer giveUp()
			var inspections atomic.Int32
			well := serve(t, &scripted{}, grpc.UnaryInterceptor(func(ctx context.Context, req any, _ *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
				switch req.(type) {
				case *apiv1.ReadFileRequest:
					return &apiv1.File{}, nil
				case *apiv1.SandboxRequest:
					if reached {
						return &apiv1.Details{}, nil
					}
					if inspections.Add(1) == 2 {
						giveUp()
					}
					<-ctx.Done()
					return nil, ctx.Err()
				}
				return next(ctx, req)
			}))
			slow := held(t, false, new(atomic.Int32))
			c, err := client.New(client.Config{URLs: []string{slow, well}, AttemptTimeout: time.Hour, SilentAfter: time.Hour})
			require.NoError(t, err)
			defer c.Close()
			_, err = c.Preferring(slow).ReadFile(ctx, "box", "file")
			require.Equal(t, reached, err == nil, err)
		})
	}
}
