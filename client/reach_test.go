package client_test

import (
	"context"
	"io"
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

func TestAQuietCommandLeavesASchedulerThatHangs(t *testing.T) {
	var hung atomic.Bool
	attached := &apiv1.ExecEvent{Attached: &apiv1.ExecEvent_Attached{Pid: 1}}
	hangs := serve(t, &scripted{}, grpc.StreamInterceptor(func(_ any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, _ grpc.StreamHandler) error {
		hung.Store(true)
		err := stream.SendMsg(attached)
		<-stream.Context().Done()
		return err
	}), grpc.UnaryInterceptor(func(ctx context.Context, req any, _ *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
		if !hung.Load() {
			return next(ctx, req)
		}
		<-ctx.Done()
		return nil, ctx.Err()
	}))
	well := serve(t, &scripted{}, grpc.StreamInterceptor(func(_ any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, _ grpc.StreamHandler) error {
		return stream.SendMsg(&apiv1.ExecEvent{Attached: attached.Attached, Exit: &apiv1.ExecEvent_Exit{ExitCode: 7}})
	}))
	c, err := client.New(client.Config{URLs: []string{hangs, well}})
	require.NoError(t, err)
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for !hung.Load() {
		exit, err := c.Preferring(hangs).Exec(ctx, &apiv1.ExecRequest{Id: "box", Command: []string{"sleep"}}, io.Discard, io.Discard)
		require.NoError(t, err)
		require.EqualValues(t, 7, exit.ExitCode)
	}
}

func TestCallsGoOnWhenEachSchedulerIsCutFromAnotherWorker(t *testing.T) {
	ids := []string{"sb-0-1-1-a", "sb-0-2-1-b"}
	var urls []string
	for _, unreached := range ids {
		urls = append(urls, serve(t, &scripted{}, grpc.UnaryInterceptor(func(ctx context.Context, req any, _ *grpc.UnaryServerInfo, _ grpc.UnaryHandler) (any, error) {
			// It answers no probe either, so it is never back merely because some time has passed.
			if about, ok := req.(interface{ GetId() string }); !ok || about.GetId() == unreached {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return &apiv1.Empty{}, nil
		})))
	}
	c, err := client.New(client.Config{URLs: urls, AttemptTimeout: time.Hour, SilentAfter: time.Hour})
	require.NoError(t, err)
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for i, id := range ids {
		_, err := c.Preferring(urls[i]).ReadFile(ctx, id, "file")
		require.NoError(t, err)
	}
}
