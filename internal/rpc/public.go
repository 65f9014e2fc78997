package rpc

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	grpccredentials "google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/keepalive"

	"github.com/swarmbox/swarmbox/internal/memory/buffers"
	"github.com/swarmbox/swarmbox/internal/rpc/redial"
)

const (
	// Fixed windows turn off gRPC's bandwidth probes, which add a ping to nearly every small call.
	streamWindowBytes = 4 << 20
	connWindowBytes   = 16 << 20
	// A connection holds this only while it writes. Larger writes mean fewer system calls.
	writeBufferBytes = 128 << 10
	// So many goroutines are kept for handlers, since a new one spends longer growing its stack than working.
	streamWorkers = 256

	pingEvery = time.Minute
	// A scheduler that is crowded with strangers keeps newcomers waiting, and trying again loses the place.
	connectTimeout = 10 * time.Second
)

// DialPublic returns a connection to a scheduler. It is made on first use, and made again soon
// after it breaks.
func (n Network) DialPublic(address string, options ...grpc.DialOption) *grpc.ClientConn {
	conn, err := grpc.NewClient("passthrough:///"+address, slices.Concat(n.dialSecurity(), []grpc.DialOption{
		grpc.WithContextDialer(new(redial.Dialer).Dial),
		experimental.WithBufferPool(buffers.Pool),
		grpc.WithWriteBufferSize(writeBufferBytes),
		grpc.WithDisableServiceConfig(),
		grpc.WithStaticStreamWindowSize(streamWindowBytes),
		grpc.WithStaticConnWindowSize(connWindowBytes),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: pingEvery, Timeout: deadAfter}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 500 * time.Millisecond},
			MinConnectTimeout: connectTimeout,
		}),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec{}), grpc.MaxCallRecvMsgSize(MaxMessageBytes)),
	}, options)...)
	if err != nil {
		// Only a target that is not a URL gets here. Calls to an empty one fail, as they should.
		return n.DialPublic("invalid")
	}
	return conn
}

func (n Network) dialSecurity() []grpc.DialOption {
	if n.Client == nil {
		return []grpc.DialOption{grpc.WithTransportCredentials(insecure.NewCredentials())}
	}
	return []grpc.DialOption{
		grpc.WithTransportCredentials(grpccredentials.NewTLS(n.Client.TLS)),
		grpc.WithPerRPCCredentials(bearer{"authorization": "Bearer " + n.Client.Token}),
	}
}

// bearer sends a client's token with each call.
type bearer map[string]string

func (bearer) RequireTransportSecurity() bool { return true }

func (b bearer) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return b, nil
}

// NewPublicServer returns a server that leaves TLS to its listener, and access and limits to its options.
func (n Network) NewPublicServer(options ...grpc.ServerOption) *grpc.Server {
	return grpc.NewServer(append([]grpc.ServerOption{
		grpc.ForceServerCodecV2(codec{}),
		experimental.BufferPool(buffers.Pool),
		grpc.WriteBufferSize(writeBufferBytes),
		grpc.NumStreamWorkers(streamWorkers),
		grpc.MaxRecvMsgSize(MaxMessageBytes),
		grpc.StaticStreamWindowSize(streamWindowBytes),
		grpc.StaticConnWindowSize(connWindowBytes),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 2 * pingEvery, Timeout: 2 * deadAfter}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 5 * time.Second, PermitWithoutStream: true}),
	}, options...)...)
}
