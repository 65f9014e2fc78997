package main

import (
	"context"
	"net"
	"sync"

	"google.golang.org/grpc"
	"storj.io/drpc"
	"storj.io/drpc/drpcconn"
	"storj.io/drpc/drpcserver"

	"github.com/swarmbox/swarmbox/internal/platform/rpc"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

type (
	request  = nodev1.PlaceRequest
	response = nodev1.PlaceResponse
	placer   func(context.Context, *request) (*response, error)
)

type rival struct {
	serve func(net.Listener)
	dial  func(address string) (_ placer, hangUp func())
}

var rivals = map[string]rival{
	// What the caller spends on waking up and making a request.
	"none": {func(net.Listener) {}, func(string) (placer, func()) { return worker{}.Place, func() {} }},
	"grpc-unary": {
		func(l net.Listener) {
			server := rpc.Network{}.NewPublicServer()
			nodev1.RegisterWorkerServer(server, worker{})
			_ = server.Serve(l)
		},
		func(address string) (placer, func()) { return unary(rpc.Network{}.DialPublic(address)) },
	},
	"grpc-stream": {serveStream, dialStream},
	"drpc":        {func(l net.Listener) { _ = drpcserver.New(worker{}).Serve(context.Background(), l) }, dialDRPC},
	"wire": {
		func(l net.Listener) {
			server := rpc.Network{}.NewServer()
			nodev1.RegisterWorkerServer(server, worker{})
			_ = server.Serve(context.Background(), l)
		},
		func(address string) (placer, func()) { return unary(rpc.Network{}.DialNode(address)) },
	},
}

// worker answers with the request's key, so that the caller can check.
type worker struct {
	nodev1.UnimplementedWorkerServer
}

func (worker) Place(_ context.Context, req *request) (*response, error) {
	return &response{Placements: []*nodev1.Placement{{Refusal: req.Specs[0].Key}}}, nil
}

func unary(conn interface {
	grpc.ClientConnInterface
	Close() error
}) (placer, func()) {
	client := nodev1.NewWorkerClient(conn)
	return func(ctx context.Context, req *request) (*response, error) { return client.Place(ctx, req) }, func() { _ = conn.Close() }
}

// One gRPC stream carries every call, and the key matches each answer to its request. This is the
// best case for streams: no deadline or cancellation reaches the server.
var streamDesc = grpc.StreamDesc{StreamName: "Calls", ClientStreams: true, ServerStreams: true, Handler: func(_ any, stream grpc.ServerStream) error {
	var sending sync.Mutex
	for {
		req := new(request)
		if err := stream.RecvMsg(req); err != nil {
			return err
		}
		go func() { // a real handler waits
			resp, _ := worker{}.Place(stream.Context(), req)
			sending.Lock()
			defer sending.Unlock()
			_ = stream.SendMsg(resp)
		}()
	}
}}

func serveStream(l net.Listener) {
	server := rpc.Network{}.NewPublicServer()
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "bench", Streams: []grpc.StreamDesc{streamDesc}}, nil)
	_ = server.Serve(l)
}

func dialStream(address string) (placer, func()) {
	conn := rpc.Network{}.DialPublic(address)
	stream := must(conn.NewStream(context.Background(), &streamDesc, "/bench/Calls"))
	var mu sync.Mutex
	waiting := map[string]chan *response{}
	go func() {
		for resp := new(response); stream.RecvMsg(resp) == nil; resp = new(response) {
			mu.Lock()
			waiting[resp.Placements[0].Refusal] <- resp
			delete(waiting, resp.Placements[0].Refusal)
			mu.Unlock()
		}
	}()
	return func(ctx context.Context, req *request) (*response, error) {
		answer := make(chan *response, 1)
		mu.Lock()
		waiting[req.Specs[0].Key] = answer
		err := stream.SendMsg(req)
		mu.Unlock()
		select {
		case resp := <-answer:
			return resp, err
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}, func() { _ = conn.Close() }
}

// DRPC carries one call at a time on a connection. These calls are short, so they take turns on one;
// real ones would need a pool.
func dialDRPC(address string) (placer, func()) {
	conn := drpcconn.New(must(net.Dial("tcp", address)))
	return func(ctx context.Context, req *request) (*response, error) {
		resp := new(response)
		return resp, conn.Invoke(ctx, nodev1.Worker_Place_FullMethodName, encoding{}, req, resp)
	}, func() { _ = conn.Close() }
}

func (w worker) HandleRPC(stream drpc.Stream, _ string) error {
	req := new(request)
	if err := stream.MsgRecv(req, encoding{}); err != nil {
		return err
	}
	resp, _ := w.Place(stream.Context(), req)
	return stream.MsgSend(resp, encoding{})
}

type encoding struct{}

func (encoding) Marshal(m drpc.Message) ([]byte, error) {
	return m.(interface{ MarshalVT() ([]byte, error) }).MarshalVT()
}

func (encoding) Unmarshal(b []byte, m drpc.Message) error {
	return m.(interface{ UnmarshalVT([]byte) error }).UnmarshalVT(b)
}
