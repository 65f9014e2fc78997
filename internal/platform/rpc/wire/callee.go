package wire

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/swarmbox/swarmbox/internal/platform/thrift"
)

// These bound the handlers that one connection has running, and the bytes of their requests.
const (
	maxHandlers      = 8 << 10
	maxRequestsBytes = 512 << 20
)

var (
	errBusy      = status.Error(codes.Unavailable, "this connection has too many calls under way")
	errCancelled = status.Error(codes.Canceled, context.Canceled.Error())
	errMetadata  = status.Error(codes.Unimplemented, "calls between nodes have no metadata")
)

// A session is the answering end of a link.
type session struct {
	server *Server
	link   *link
	ctx    context.Context // says who calls

	handlers, requestsBytes atomic.Int64
}

func newSession(s *Server, l *link) *session {
	from := &peer.Peer{Addr: l.socket.RemoteAddr(), LocalAddr: l.socket.LocalAddr()}
	if l.other != nil {
		from.AuthInfo = credentials.TLSInfo{State: *l.other}
	}
	return &session{server: s, link: l, ctx: peer.NewContext(context.Background(), from)}
}

func (s *session) take(f frame, c *call) error {
	switch {
	case f.kind == kindOpen && c == nil && len(f.body) >= 8:
		s.open(f.call, time.Duration(order.Uint64(f.body)), f.body[8:])
	case f.kind != kindCancel && f.kind != kindEnd:
		return errProtocol
	case c == nil: // it is over already
	case f.kind == kindCancel:
		c.end(errCancelled)
	default:
		s.link.mu.Lock()
		c.noMore = true
		s.link.mu.Unlock()
		wake(c.arrived)
	}
	return nil
}

func (s *session) open(id uint32, timeout time.Duration, name []byte) {
	m := s.server.methods[string(name)]
	if m == nil {
		s.sendEnd(id, status.Errorf(codes.Unimplemented, "unknown service or method %.100q", name))
		return
	}
	err := s.link.allow(m.name)
	if err == nil && s.handlers.Load() >= maxHandlers {
		err = errBusy
	}
	if err != nil {
		s.observe(m, 0, err)
		s.sendEnd(id, err)
		return
	}

	in := &callee{session: s, method: m}
	in.call = call{link: s.link, id: id, single: true, admit: in.admitMessage, over: make(chan struct{}), arrived: make(chan struct{}, 1)}
	if m.stream != nil {
		in.single, in.credited = !m.stream.ClientStreams, make(chan struct{}, 1)
	}
	if timeout > 0 {
		in.ctx, in.onEnd = context.WithTimeout(s.ctx, timeout)
	} else {
		in.ctx, in.onEnd = context.WithCancel(s.ctx)
	}
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	if s.link.broken != nil {
		in.onEnd()
		return
	}
	s.link.calls[id] = &in.call
	s.handlers.Add(1)
	thrift.Go(in.serve)
}

func (s *session) sendEnd(id uint32, err error) { s.link.write(frame{kindEnd, id, encodeError(err)}) }

func (s *session) observe(m *method, took time.Duration, err error) {
	if m.unary != nil && s.server.Observe != nil {
		s.server.Observe(m.name, took, err)
	}
}

// A callee is the answering end of a call.
type callee struct {
	call
	session *session
	method  *method
	// requestBytes is its part of the session's. It is guarded by the link's mu.
	requestBytes int64
}

func (c *callee) admitMessage(bytes int) error {
	if c.single { // a stream has its window
		c.link.mu.Lock()
		over := c.err != nil
		if !over {
			c.requestBytes += int64(bytes)
			over = c.session.requestsBytes.Add(int64(bytes)) > maxRequestsBytes
		}
		c.link.mu.Unlock()
		if over {
			return errBusy
		}
	}
	if admit := c.session.server.Admit; admit != nil {
		return admit(c.Context(), c.method.name, bytes)
	}
	return nil
}

func (c *callee) serve() {
	var err error
	if m := c.method; m.stream != nil {
		err = m.stream.Handler(m.service, c)
	} else if err = c.serveUnary(); err == nil {
		c.finish()
		return
	}
	if why := c.finish(); why != errCancelled {
		if why != io.EOF {
			err = why
		}
		c.session.sendEnd(c.id, err)
	}
}

// serveUnary sends the end too, if all goes well.
func (c *callee) serveUnary() error {
	began := time.Now()
	response, err := c.method.unary(c.method.service, c.Context(), c.receive, c.session.server.Intercept)
	c.session.observe(c.method, time.Since(began), err)
	if err != nil {
		return err
	}
	return c.send(frame{}, response, frame{kind: kindEnd, call: c.id})
}

// finish gives back what the call holds. It returns io.EOF, unless something had already ended it.
func (c *callee) finish() error {
	c.end(io.EOF)
	c.session.handlers.Add(-1)
	c.session.requestsBytes.Add(-c.requestBytes) // which the end has fixed
	return c.err
}

func (c *callee) SendMsg(m any) error        { return c.send(frame{}, m, frame{}) }
func (c *callee) RecvMsg(m any) error        { return c.receive(m) }
func (c *callee) Context() context.Context   { return c.ctx }
func (*callee) SetHeader(metadata.MD) error  { return errMetadata }
func (*callee) SendHeader(metadata.MD) error { return errMetadata }
func (*callee) SetTrailer(metadata.MD)       {}
