// Package rpc sets up gRPC the same way on every node, and says who may call what.
package rpc

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	grpccredentials "google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/keepalive"

	"github.com/swarmbox/swarmbox/internal/platform/buffers"
	"github.com/swarmbox/swarmbox/internal/platform/credentials"
)

// MaxMessageBytes has room for the largest file, with its envelope.
const MaxMessageBytes = 128 << 20

const (
	// Fixed windows turn off gRPC's bandwidth probes, which add a ping to nearly every small call.
	streamWindowBytes = 4 << 20
	connWindowBytes   = 16 << 20
	// A connection holds this only while it writes. Larger writes mean fewer system calls.
	writeBufferBytes = 128 << 10

	// A connection whose packets go unacknowledged for this long is dropped and dialled afresh,
	// rather than left to TCP's backoff, which can outlast a cut by as long again.
	deadAfter = 3 * time.Second
	pingEvery = time.Minute
	// A server drops such a connection without a word, so a caller that only listens must ask. It
	// asks as often as gRPC allows, and is patient, since its call cannot be made again.
	listenerPingEvery = 10 * time.Second
	listenerDeadAfter = 15 * time.Second
)

// A Network makes one node's servers and connections. The zero value is plain TCP.
type Network struct {
	// Node turns on mutual TLS, and the rules of access.go.
	Node *credentials.Node
	// Client turns on TLS and a token, for a client of the public API.
	Client *credentials.Client
	// Observe, if set, is told of each unary call that has been served.
	Observe func(method string, took time.Duration, err error)
}

// Dial returns a connection that is made on first use, and made again soon after it breaks.
func (n Network) Dial(address string) *grpc.ClientConn {
	return n.dial(address, keepalive.ClientParameters{Time: pingEvery, Timeout: deadAfter})
}

// DialToListen is Dial for one long call, in which the caller sends nothing after its request.
func (n Network) DialToListen(address string) *grpc.ClientConn {
	return n.dial(address, keepalive.ClientParameters{Time: listenerPingEvery, Timeout: listenerDeadAfter})
}

func (n Network) dial(address string, pings keepalive.ClientParameters) *grpc.ClientConn {
	conn, err := grpc.NewClient("passthrough:///"+address, append(n.dialSecurity(),
		grpc.WithNoProxy(),
		experimental.WithBufferPool(buffers.Pool),
		grpc.WithWriteBufferSize(writeBufferBytes),
		grpc.WithDisableServiceConfig(),
		grpc.WithStaticStreamWindowSize(streamWindowBytes),
		grpc.WithStaticConnWindowSize(connWindowBytes),
		grpc.WithKeepaliveParams(pings),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 500 * time.Millisecond},
			MinConnectTimeout: 2 * time.Second,
		}),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec{}), grpc.MaxCallRecvMsgSize(MaxMessageBytes)),
	)...)
	if err != nil {
		// Only a target that is not a URL gets here. Calls to an empty one fail, as they should.
		return n.Dial("invalid")
	}
	return conn
}

func (n Network) dialSecurity() []grpc.DialOption {
	secure := func(config *tls.Config, perCall grpccredentials.PerRPCCredentials) []grpc.DialOption {
		return []grpc.DialOption{grpc.WithTransportCredentials(grpccredentials.NewTLS(config)), grpc.WithPerRPCCredentials(perCall)}
	}
	switch {
	case n.Node != nil:
		return secure(n.Node.MutualTLS(), serverCheck{})
	case n.Client != nil:
		return secure(n.Client.TLS, bearer{"authorization": "Bearer " + n.Client.Token})
	}
	return []grpc.DialOption{grpc.WithTransportCredentials(insecure.NewCredentials())}
}

// NewServer returns a server for calls from other nodes.
func (n Network) NewServer(options ...grpc.ServerOption) *grpc.Server {
	if n.Node != nil {
		options = append([]grpc.ServerOption{
			grpc.Creds(grpccredentials.NewTLS(n.Node.MutualTLS())),
			grpc.ChainUnaryInterceptor(guardCall),
			grpc.ChainStreamInterceptor(guardStream),
		}, options...)
	}
	return n.NewPublicServer(options...)
}

// NewPublicServer returns a server that leaves TLS to its listener, and access to its options.
func (n Network) NewPublicServer(options ...grpc.ServerOption) *grpc.Server {
	if n.Observe != nil {
		options = append([]grpc.ServerOption{grpc.UnaryInterceptor(n.observe)}, options...)
	}
	return grpc.NewServer(append([]grpc.ServerOption{
		grpc.ForceServerCodecV2(codec{}),
		experimental.BufferPool(buffers.Pool),
		grpc.WriteBufferSize(writeBufferBytes),
		grpc.MaxRecvMsgSize(MaxMessageBytes),
		grpc.StaticStreamWindowSize(streamWindowBytes),
		grpc.StaticConnWindowSize(connWindowBytes),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 2 * pingEvery, Timeout: 2 * deadAfter}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 5 * time.Second, PermitWithoutStream: true}),
	}, options...)...)
}

func (n Network) observe(ctx context.Context, request any, info *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
	began := time.Now()
	response, err := next(ctx, request)
	n.Observe(info.FullMethod, time.Since(began), err)
	return response, err
}

// Serve runs server until ctx ends.
func Serve(ctx context.Context, server *grpc.Server, listener net.Listener) error {
	defer context.AfterFunc(ctx, server.Stop)()
	if err := server.Serve(listener); ctx.Err() == nil {
		return fmt.Errorf("serving on %s: %w", listener.Addr(), err)
	}
	return nil
}
