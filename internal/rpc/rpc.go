// Package rpc sets up gRPC the same way on every node.
package rpc

import (
	"context"
	"fmt"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
)

// MaxMessageBytes has room for the largest file, with its envelope.
const MaxMessageBytes = 128 << 20

const (
	// Fixed windows turn off gRPC's bandwidth probes, which add a ping to nearly every small call.
	streamWindowBytes = 4 << 20
	connWindowBytes   = 16 << 20

	// A connection whose packets go unacknowledged for this long is dropped and dialled afresh,
	// rather than left to TCP's backoff, which can outlast a cut by as long again.
	deadAfter = 3 * time.Second
	pingEvery = time.Minute
)

// A Network makes one node's servers and connections. The zero value is plain TCP.
type Network struct{}

// Dial returns a connection that is made on first use, and made again soon after it breaks.
func (Network) Dial(address string) *grpc.ClientConn {
	conn, err := grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithNoProxy(),
		grpc.WithDisableServiceConfig(),
		grpc.WithStaticStreamWindowSize(streamWindowBytes),
		grpc.WithStaticConnWindowSize(connWindowBytes),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: pingEvery, Timeout: deadAfter}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 500 * time.Millisecond},
			MinConnectTimeout: 2 * time.Second,
		}),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec{}), grpc.MaxCallRecvMsgSize(MaxMessageBytes)),
	)
	if err != nil {
		// Only a target that is not a URL gets here. Calls to an empty one fail, as they should.
		return Network{}.Dial("invalid")
	}
	return conn
}

// NewServer returns a server for calls from other nodes.
func (Network) NewServer(options ...grpc.ServerOption) *grpc.Server {
	return grpc.NewServer(append([]grpc.ServerOption{
		grpc.ForceServerCodecV2(codec{}),
		grpc.MaxRecvMsgSize(MaxMessageBytes),
		grpc.StaticStreamWindowSize(streamWindowBytes),
		grpc.StaticConnWindowSize(connWindowBytes),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 2 * pingEvery, Timeout: 2 * deadAfter}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 5 * time.Second, PermitWithoutStream: true}),
	}, options...)...)
}

// Serve runs server until ctx ends.
func Serve(ctx context.Context, server *grpc.Server, listener net.Listener) error {
	defer context.AfterFunc(ctx, server.Stop)()
	if err := server.Serve(listener); ctx.Err() == nil {
		return fmt.Errorf("serving on %s: %w", listener.Addr(), err)
	}
	return nil
}
