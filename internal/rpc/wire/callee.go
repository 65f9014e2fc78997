package wire

import (
	"cmp"
	"context"
	"io"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/memory/budget"
	"github.com/swarmbox/swarmbox/internal/process/goruntime"
	"github.com/swarmbox/swarmbox/internal/rpc/port"
)

var (
	errCancelled = status.Error(codes.Canceled, context.Canceled.Error())
	errLate      = status.Error(codes.Unavailable, "the call may have arrived after its deadline")
	errMetadata  = status.Error(codes.Unimplemented, "calls between nodes have no metadata")
)

// A session is the answering end of a link.
type session struct {
	server *Server
	link   *link
	ctx    context.Context // says who calls
	// port may close the connection to make way for another, while it has no handlers.
	port     *port.Conn
	handlers atomic.Int64
}

type peerKey struct{}

// PeerOf returns the name of a handler's caller, or "" if that is trusted.
func PeerOf(ctx context.Context) string {
	name, _ := ctx.Value(peerKey{}).(string)
	return name
}

func newSession(s *Server, l *link, conn *port.Conn) *session {
	from := &peer.Peer{Addr: l.socket.RemoteAddr(), LocalAddr: l.socket.LocalAddr()}
	if l.other != nil {
		from.AuthInfo = credentials.TLSInfo{State: *l.other}
	}
	ctx := peer.NewContext(context.WithValue(context.Background(), peerKey{}, l.peer), from)
	return &session{server: s, link: l, port: conn, ctx: context.WithValue(ctx, linkKey{}, l)}
}

func (s *session) take(f frame, c *call) error {
	switch {
	case f.kind == kindOpen && c == nil && len(f.body) >= 8:
		s.open(s.ctx, f.call, time.Duration(order.Uint64(f.body)), f.body[8:])
	case f.kind == kindOpenDated && c == nil && len(f.body) >= 16:
		age, timeout := s.link.clock.hear(f.body), time.Duration(order.Uint64(f.body[8:]))
		if age > clockSlack {
			s.link.write(frame{kind: kindClock, body: s.link.clock.appendReading(nil)})
		}
		if age < timeout {
			s.open(context.WithValue(s.ctx, arrivalKey{}, s.link.socket.direct.arrivedAt()), f.call, timeout-age, f.body[16:])
		} else {
			s.refuse(f.call, errLate)
		}
	case f.kind != kindCancel && f.kind != kindEnd:
		return errProtocol
	case c == nil: // it is over already
	case f.kind == kindCancel:
		c.end(errCancelled)
	default:
		s.link.mu.Lock()
		c.noMore = true
		s.link.mu.Unlock()
		env.Wake(c.arrived)
	}
	return nil
}

func (s *session) open(ctx context.Context, id uint32, timeout time.Duration, name []byte) {
	m := s.server.methods[string(name)]
	if m == nil {
		s.refuse(id, status.Errorf(codes.Unimplemented, "unknown service or method %.100q", name))
		return
	}
	err := cmp.Or(s.link.allow(m.name), s.link.checkLife(s.server.Life.Load()))
	var hold *budget.Hold
	if err == nil && s.handlers.Load() < maxHandlers {
		hold = s.link.Memory.OpenFor(s.link.peer, callBytes, s.server.shareOf(m), s.link.evict)
	}
	if err == nil && hold == nil {
		err = errBusy
	}
	if err != nil {
		s.observe(m, 0, err)
		s.refuse(id, err)
		return
	}

	in := &callee{session: s, method: m}
	in.call = call{link: s.link, id: id, single: true, hold: hold, over: make(chan struct{}), arrived: make(chan struct{}, 1)}
	if m.stream != nil {
		in.single, in.credited = !m.stream.ClientStreams, make(chan struct{}, 1)
	}
	if timeout > 0 {
		in.ctx, in.onEnd = context.WithTimeout(budget.With(ctx, hold), timeout)
	} else {
		in.ctx, in.onEnd = context.WithCancel(budget.With(ctx, hold))
	}
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	if s.link.broken != nil {
		in.onEnd()
		hold.Close()
		return
	}
	s.link.calls[id] = &in.call
	hold.AwaitPeer()
	s.handlers.Add(1)
	s.port.SetBusy(true)
	goruntime.Go(in.serve)
}

// refuse ends a call that has no handler to wait for room. A peer that is not trusted, and is far behind
// with its reading, is not told.
func (s *session) refuse(id uint32, err error) {
	if s.link.peer == "" || s.link.socket.fullerThan(2*smallBacklogBytes) == nil {
		s.sendEnd(id, err)
	}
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
	endSent bool
}

func (c *callee) serve() {
	var err error
	if m := c.method; m.stream != nil {
		err = m.stream.Handler(m.service, c)
	} else {
		err = c.serveUnary()
		if err == nil {
			c.finish()
			return
		}
	}
	if why := c.finish(); why != errCancelled && !c.endSent {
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
	c.hold.Close()
	if c.session.handlers.Add(-1) == 0 {
		c.session.port.SetBusy(false)
	}
	return c.err
}

// SendMsg saves a packet if a message says that it is the stream's last: the end goes with it.
func (c *callee) SendMsg(m any) error {
	if message, ok := m.(interface{ GetLast() bool }); !ok || !message.GetLast() {
		return c.send(frame{}, m, frame{})
	}
	err := c.send(frame{}, m, frame{kind: kindEnd, call: c.id})
	c.endSent = err == nil
	return err
}

func (c *callee) RecvMsg(m any) error        { return c.receive(m) }
func (c *callee) Context() context.Context   { return c.ctx }
func (*callee) SetHeader(metadata.MD) error  { return errMetadata }
func (*callee) SendHeader(metadata.MD) error { return errMetadata }
func (*callee) SetTrailer(metadata.MD)       {}
