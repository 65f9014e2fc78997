package gateway

import (
	"context"
	"path"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/proto"

	"github.com/swarmbox/swarmbox/internal/memory/budget"
	"github.com/swarmbox/swarmbox/internal/memory/decodecost"
	"github.com/swarmbox/swarmbox/internal/rpc/credentials"
	"github.com/swarmbox/swarmbox/internal/rpc/port"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/scheduler/tenants"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	maxHeaderListBytes = 8 << 10
	// streamWindowBytes is the most of a request that arrives before there is room for all of it.
	streamWindowBytes = 64 << 10
	// maxStreams also bounds the handlers of calls that a client has opened and at once reset.
	maxStreams = 16 << 10
)

type callKey struct{}

// newGRPCServer serves the API on connections that are meters.
func newGRPCServer(config Config, door door) *grpc.Server {
	server := config.Network.NewPublicServer(
		grpc.InTapHandle(door.admitCall),
		grpc.ReadBufferSize(0), // the meter has one
		grpc.MaxHeaderListSize(maxHeaderListBytes),
		grpc.StaticStreamWindowSize(streamWindowBytes),
		grpc.MaxConcurrentStreams(maxStreams),
		grpc.ConnectionTimeout(port.StrangerTimeout),
	)
	// A unary handler runs only once its request has been read, which is too late to bound it. On the
	// wire such a call is a stream like any other, so every call is served as one.
	generated := apiv1.Swarmbox_ServiceDesc
	service := grpc.ServiceDesc{ServiceName: generated.ServiceName, HandlerType: generated.HandlerType}
	add := func(name string, handler grpc.StreamHandler) {
		// The meter allows one request, so gRPC need not wait to see that there is no second.
		service.Streams = append(service.Streams, grpc.StreamDesc{StreamName: name, Handler: bounded(handler), ClientStreams: true, ServerStreams: true})
	}
	for _, desc := range generated.Streams {
		add(desc.StreamName, desc.Handler)
	}
	for _, desc := range generated.Methods {
		add(desc.MethodName, unaryAsStream(desc, "/"+generated.ServiceName+"/"+desc.MethodName, config.Network.Observe))
	}
	server.RegisterService(&service, config.API)
	return server
}

// admitCall sees a call's headers, before it has a goroutine or any of its request is kept.
func (d door) admitCall(ctx context.Context, info *tap.Info) (context.Context, error) {
	var token string
	if values := info.Header["authorization"]; len(values) == 1 {
		token = credentials.Bearer(values[0])
	}
	caller, err := d.identifierFor(info.FullMethodName)(token)
	if err != nil {
		return nil, err
	}
	from, _ := peer.FromContext(ctx) // every call has one
	m := from.LocalAddr.(meterAddr).meter
	if err := m.port.Admit(); err != nil {
		return nil, err
	}
	l := limits[path.Base(info.FullMethodName)]
	hold := l.open(d.calls, caller, m.port)
	if hold == nil {
		return nil, budget.ErrShort
	}
	return tenants.WithCaller(context.WithValue(budget.With(ctx, hold), callKey{}, m.begin(l, hold)), caller), nil
}

func bounded(handler grpc.StreamHandler) grpc.StreamHandler {
	return func(api any, stream grpc.ServerStream) error {
		c := stream.Context().Value(callKey{}).(*call)
		c.setHandling(true)
		defer c.setHandling(false)
		ctx, done := tenants.UntilRevoked(stream.Context())
		defer done()
		err := handler(api, &boundedStream{ServerStream: stream, ctx: ctx, call: c})
		if tenants.IsRevoked(ctx) {
			return tenants.ErrRevoked
		}
		return err
	}
}

func unaryAsStream(desc grpc.MethodDesc, method string, observe func(string, time.Duration, error)) grpc.StreamHandler {
	return func(api any, stream grpc.ServerStream) error {
		began := time.Now()
		answer, err := desc.Handler(api, stream.Context(), stream.RecvMsg, nil)
		if observe != nil {
			observe(method, time.Since(began), err)
		}
		if err != nil {
			return err
		}
		stream.(*boundedStream).call.hold.Set(callBytes) // its answer is charged for instead
		return stream.SendMsg(answer)
	}
}

type message interface {
	proto.Message
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// A boundedStream has one request, for which it finds room before reading it and again before decoding it.
type boundedStream struct {
	grpc.ServerStream
	ctx  context.Context
	call *call
}

func (s *boundedStream) Context() context.Context { return s.ctx }

func (s *boundedStream) SendMsg(answer any) error {
	s.call.willSend(answer.(message).SizeVT())
	return s.ServerStream.SendMsg(answer)
}

func (s *boundedStream) RecvMsg(request any) error {
	select {
	case <-s.call.announced:
	case <-s.Context().Done():
		return s.Context().Err()
	}
	size, hold := s.call.requestBytes(), s.call.hold
	if s.call.prefix[0] != 0 {
		return sandbox.BadRequest("requests may not be compressed")
	}
	if err := s.call.limit.checkBytes(size); err != nil {
		return err
	}
	if cost := beyondIncluded(requestCopies * size); cost > 0 && !hold.TryTake(cost) {
		// It may wait only if there is room for what arrives meanwhile.
		arriving := min(cost, streamWindowBytes)
		if !hold.TryTake(arriving) {
			return budget.ErrShort
		}
		hold.Busy()
		if err := hold.Take(s.Context(), cost-arriving); err != nil {
			return err
		}
		hold.AwaitPeer()
	}
	weighed := weighedRequest{message: request.(message), stream: s}
	if err := s.ServerStream.RecvMsg(&weighed); err != nil {
		return err
	}
	if tenants.IsRevoked(s.ctx) { // while its request came
		return tenants.ErrRevoked
	}
	return weighed.err
}

// A weighedRequest keeps its error, since gRPC would report any from decoding as the server's own fault.
type weighedRequest struct {
	message
	stream *boundedStream
	err    error
}

func (r *weighedRequest) UnmarshalVT(data []byte) error {
	r.err = r.decode(data)
	return nil
}

func (r *weighedRequest) decode(data []byte) error {
	c := r.stream.call
	c.hold.Busy()
	price, err := c.limit.checkCount(decodecost.Proto(data, r.message))
	if err != nil {
		return err
	}
	c.behindBytes = price.behindBytes
	if err := c.hold.Take(r.stream.Context(), price.decodedBytes); err != nil {
		return err
	}
	if err := r.message.UnmarshalVT(data); err != nil {
		return sandbox.BadRequest("the request cannot be read: %v", err)
	}
	return nil
}
