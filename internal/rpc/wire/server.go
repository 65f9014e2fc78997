package wire

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/rpc/port"
)

// A Server is a grpc.ServiceRegistrar. Its fields are set, and its services registered, before Serve.
type Server struct {
	Config
	// Cluster and Cell say whose calls it serves; see Identity. Life can change while it serves.
	Cluster uint64
	Cell    uint32
	Life    atomic.Uint64
	// DeadAfter is how long a connection's packets may go unacknowledged.
	DeadAfter time.Duration
	// Intercept, if set, surrounds each unary handler.
	Intercept grpc.UnaryServerInterceptor
	// Urgent, if set, names the methods for which memory is set aside. Other calls are refused once half of it is in use.
	Urgent map[string]bool
	// Observe, if set, is told of each unary call that has been served.
	Observe func(method string, took time.Duration, err error)

	methods map[string]*method
}

// A method has either unary or stream.
type method struct {
	name    string
	service any
	unary   grpc.MethodHandler
	stream  *grpc.StreamDesc
}

// RegisterService is called by the generated code.
func (s *Server) RegisterService(desc *grpc.ServiceDesc, service any) {
	if s.methods == nil {
		s.methods = map[string]*method{}
	}
	add := func(name string, m method) {
		m.name, m.service = "/"+desc.ServiceName+"/"+name, service
		s.methods[m.name] = &m
	}
	for _, m := range desc.Methods {
		add(m.MethodName, method{unary: m.Handler})
	}
	for _, m := range desc.Streams {
		add(m.StreamName, method{stream: &m})
	}
}

// Serve serves until ctx ends or the listener is closed. It returns once the listener and every
// connection are closed, and does not wait for handlers, whose contexts have ended.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	if s.Memory == nil {
		s.Memory = NewBudget()
	}
	listener = port.Guard(listener, portLimits)
	var conns sync.WaitGroup
	defer conns.Wait()
	serving, stop := context.WithCancel(ctx)
	defer stop()
	conns.Go(func() { <-serving.Done(); _ = listener.Close() })
	for {
		conn, err := listener.Accept()
		if err != nil && ctx.Err() != nil {
			return nil
		}
		if err != nil {
			return err
		}
		conns.Go(func() { s.serve(serving, port.Of(conn)) })
	}
}

func (s *Server) serve(ctx context.Context, conn *port.Conn) {
	defer conn.Abort()
	defer context.AfterFunc(ctx, conn.Abort)()
	l, err := newLink(&s.Config, conn, false, Identity{s.Cluster, s.Cell, s.Life.Load()}, s.DeadAfter)
	if err == nil && conn.AdmitPeer(l.peer) == nil {
		l.read(newSession(s, l, conn).take)
	}
}
