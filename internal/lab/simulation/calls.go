package simulation

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"math"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/rpc/wire"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// This file stands in for package wire: it carries the generated clients' calls to the generated servers.
// It is harsher than TCP, since a request can be overtaken, carried out twice, or carried out long after its caller gave up, unless it is dated.

// deadAfter is how long a call takes to notice that its connection is broken, as in package rpc.
const deadAfter = 3 * time.Second

var errUnreachable = sandbox.Unavailable("the connection is broken")

// A method is one of a generated service, and is either unary or a stream of responses.
type method struct {
	service *grpc.ServiceDesc
	unary   grpc.MethodHandler
	stream  grpc.StreamHandler
}

var methods = func() map[string]method {
	all := map[string]method{}
	for _, service := range []*grpc.ServiceDesc{&nodev1.Ledger_ServiceDesc, &nodev1.Witness_ServiceDesc, &nodev1.Collector_ServiceDesc} {
		for _, m := range service.Methods {
			all["/"+service.ServiceName+"/"+m.MethodName] = method{service: service, unary: m.Handler}
		}
		for _, s := range service.Streams {
			all["/"+service.ServiceName+"/"+s.StreamName] = method{service: service, stream: s.Handler}
		}
	}
	return all
}()

// server returns nil unless the process is listening, and is what the caller wants.
func (p *process) server(service *grpc.ServiceDesc, wanted rpc.Target) (any, grpc.UnaryServerInterceptor) {
	switch s := p.serves.(type) {
	case *replica:
		if service == &nodev1.Ledger_ServiceDesc {
			return s.service, s.admit
		}
	case *worker:
		if service == &nodev1.Witness_ServiceDesc {
			return s.keeper, nil
		}
	case *collector:
		if service == &nodev1.Collector_ServiceDesc && (s.is(wanted) || p.Plant == AnyAddress) {
			return s, nil
		}
	}
	return nil, nil
}

type conn struct {
	from   *process
	target rpc.Target
}

func (p *process) Dial(to rpc.Target) rpc.Conn { return conn{p, to} }

func (conn) Connect()     {}
func (conn) Busy() bool   { return false }
func (conn) Close() error { return nil }

func (c conn) NewStream(ctx context.Context, _ *grpc.StreamDesc, name string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	dated := slices.Contains(options, grpc.CallOption(wire.Dated{}))
	if w, ok := c.from.serves.(*worker); ok {
		w.countCall(name)
	}
	return &call{conn: c, ctx: ctx, method: methods[name], dated: dated}, ctx.Err()
}

func (c conn) Invoke(ctx context.Context, name string, request, response any, options ...grpc.CallOption) error {
	stream, err := c.NewStream(ctx, nil, name, options...)
	if err != nil {
		return err
	}
	_ = stream.SendMsg(request) // it cannot fail
	return stream.RecvMsg(response)
}

// A call is one request and its responses.
type call struct {
	grpc.ClientStream // nil: the generated code uses only the methods below
	conn
	ctx     context.Context
	method  method
	dated   bool
	request any
	encoded []byte // the request
	to      *process

	responses []*response // in order, with nil for those that are still on their way
	read      int
	// lost is set once a message has been lost, and broken once the caller has noticed.
	lost, broken bool
	served, over bool
}

// A response is an encoded message, or the error that ends the call.
type response struct {
	encoded []byte
	err     error
}

func encode(message any) []byte {
	encoded, err := message.(interface{ MarshalVT() ([]byte, error) }).MarshalVT()
	must(err)
	return encoded
}

// decode also sorts the lists that a ledger makes in the order of a map, so that a seed replays exactly.
func decode(encoded []byte, into any) {
	must(into.(interface{ UnmarshalVT([]byte) error }).UnmarshalVT(encoded))
	byKey := func(a, b *nodev1.Binding) int { return bytes.Compare(a.Key, b.Key) }
	switch m := into.(type) {
	case *nodev1.CopyChunk:
		slices.SortFunc(m.Bindings, byKey)
	case *nodev1.AdoptRequest:
		slices.SortFunc(m.Winners, byKey)
	}
}

func (c *call) CloseSend() error { return nil }

func (c *call) SendMsg(request any) error {
	c.request, c.encoded = request, encode(request)
	c.to = c.from.network.addresses[c.target.Address].process
	if _, isVote := request.(*nodev1.ClaimRequest); isVote && c.from.Plant == Majority && c.from.chance(0.3) {
		c.to = c.from // its own vote counts twice
	}
	if c.to == nil {
		c.from.after(c.from.latency(), func() { c.broken = true })
		return nil
	}
	c.lost = !c.from.send(c.to, func() { c.to.Go(c.serve) })
	c.from.afterQuietly(deadAfter, c.checkConnection)
	return nil
}

func (c *call) checkConnection() {
	switch {
	case c.over || c.ctx.Err() != nil:
	case c.lost || !c.to.alive() || c.from.cutFor(c.to) > 0 || c.to.cutFor(c.from) > 0:
		c.broken, c.from.stirred = true, true
	default:
		c.from.afterQuietly(deadAfter, c.checkConnection)
	}
}

func (c *call) RecvMsg(into any) error {
	arrived := func() bool { return c.read < len(c.responses) && c.responses[c.read] != nil }
	c.from.Await(func() bool { return arrived() || c.broken || c.ctx.Err() != nil })
	next := &response{err: errUnreachable}
	if arrived() {
		next = c.responses[c.read]
		c.read++
	}
	c.over = next.err != nil || c.method.unary != nil
	if next.err != nil {
		return next.err
	}
	decode(next.encoded, into)
	c.from.plantInResponse(c.request, into)
	c.noteResponse(into)
	return nil
}

// A serving is one run of a call's handler.
type serving struct {
	grpc.ServerStream // nil, as in call
	call              *call
	ctx               context.Context
	sent              int
}

func (c *call) serve() {
	if c.served && c.method.stream != nil {
		return // two streams would be mixed up
	}
	if c.dated && c.ctx.Err() != nil {
		return
	}
	c.served = true
	ctx, cancel := context.WithCancel(forever)
	defer cancel()
	s := &serving{call: c, ctx: ctx}
	s.cancelIfAbandoned(cancel)
	server, intercept := c.to.server(c.method.service, c.target)
	switch {
	case server == nil:
		s.respond(&response{err: errUnreachable})
	case c.method.stream != nil:
		s.respond(&response{err: cmp.Or(c.method.stream(server, s), io.EOF)})
	default:
		if resp, err := c.method.unary(server, ctx, s.RecvMsg, intercept); err != nil {
			s.respond(&response{err: err})
		} else {
			_ = s.SendMsg(resp) // it cannot fail
		}
	}
}

// cancelIfAbandoned ends a handler within a second of when its caller gave up.
func (s *serving) cancelIfAbandoned(cancel func()) {
	c := s.call
	c.to.afterQuietly(c.to.between(0, time.Second), func() {
		switch {
		case s.ctx.Err() != nil:
		case c.over || c.ctx.Err() != nil || !c.from.alive():
			cancel()
			c.to.stirred = true
		default:
			s.cancelIfAbandoned(cancel)
		}
	})
}

func (s *serving) Context() context.Context { return s.ctx }

func (s *serving) RecvMsg(into any) error {
	decode(s.call.encoded, into)
	s.call.to.plantInRequest(s.call.from, into)
	return nil
}

func (s *serving) SendMsg(m any) error {
	s.respond(&response{encoded: encode(m)})
	return nil
}

func (s *serving) respond(r *response) {
	c, i := s.call, s.sent
	s.sent++
	sent := c.to.send(c.from, func() {
		for len(c.responses) <= i {
			c.responses = append(c.responses, nil)
		}
		c.responses[i] = cmp.Or(c.responses[i], r)
	})
	c.lost = c.lost || !sent
}

// noteResponse adds to the story what the production code is about to act on.
func (c *call) noteResponse(response any) {
	p := c.from
	switch req := c.request.(type) {
	case *nodev1.CopyRequest:
		if header := response.(*nodev1.CopyChunk); c.read == 1 && header.Stamp >= req.Base && header.Live {
			p.note("copied a live map", "%s from %s, stamped %d", p.name, header.Name, header.Stamp)
		} else if c.read == 1 && header.Stamp >= req.Base {
			p.note("copied a disk", "%s from %s, stamped %d", p.name, header.Name, header.Stamp)
		}
	case *nodev1.AdoptRequest:
		p.note("adopted", "%d by %s", len(req.Winners), p.name)
	case *nodev1.DecideRequest:
		if req.Term == math.MaxInt32 {
			p.note("handed over", "%s in epoch %d", p.name, req.Epoch)
		}
	case *nodev1.ShipRequest:
		for _, sh := range req.Shipments {
			if slices.Contains(response.(*nodev1.ShipResponse).RefusedIncarnations, sh.Incarnation) {
				p.wasSetAside(sandbox.ID{Cell: c.target.Cell, Incarnation: sh.Incarnation, Seq: sh.Exit.Seq})
				w := p.serves.(*worker)
				w.spool.Joined(w.host.previous) // as its next join would, whenever that came
			}
		}
	}
}
