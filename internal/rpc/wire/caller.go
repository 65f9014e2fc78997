package wire

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

const (
	// A callee drops a connection without a word, so a caller that only listens must ask. It is
	// patient, since a long call often cannot be made again.
	pingEvery     = 10 * time.Second
	maxQuietPings = 2
)

var errSilent = errors.New("it does not answer pings")

// A caller is the calling end of a call.
type caller struct {
	call
	method    string
	streaming bool // it sends any number of messages
	closed    bool // it has sent its last
	dated     bool
	// release gives back its hold, once its last reply has been read or never will be.
	release func()
}

// Invoke makes a unary call. It heeds four options: Dated, Arrival, grpc.WaitForReady, and grpc.Peer, which is filled
// in if the request may have been sent.
func (c *Conn) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	out := &caller{call: call{ctx: ctx, single: true}, method: method}
	if err := c.begin(out, options); err != nil {
		return err
	}
	defer out.release()
	if err := out.send(out.openFrame(), request, frame{}); err != nil {
		out.abandon(err)
	} else {
		out.attend()
	}
	return out.receiveOnly(response)
}

// NewStream begins a call with a stream in either direction, or both.
func (c *Conn) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	out := &caller{method: method, streaming: desc.ClientStreams}
	out.call = call{ctx: ctx, single: !desc.ServerStreams, arrived: make(chan struct{}, 1), credited: make(chan struct{}, 1)}
	if err := c.begin(out, options); err != nil {
		return nil, err
	}
	if out.hold != nil {
		stop := context.AfterFunc(ctx, out.hold.Close)
		out.release = func() { stop(); out.hold.Close() }
	}
	if out.streaming { // or else the call opens with its request
		out.link.write(out.openFrame())
		go out.attend()
	}
	return out, nil
}

func (c *Conn) begin(out *caller, options []grpc.CallOption) error {
	if err := out.ctx.Err(); err != nil {
		return status.FromContextError(err).Err()
	}
	out.calling, out.over, out.release = true, make(chan struct{}), func() {}
	for _, option := range options {
		if arrival, ok := option.(Arrival); ok {
			out.arrival = arrival.At
		}
	}
	if err := c.enter(&out.call, slices.Contains(options, grpc.WaitForReady(true))); err != nil {
		return err
	}
	if out.hold != nil {
		out.release = out.hold.Close
	}
	err := out.link.allow(out.method)
	if err == nil && out.hold == nil && out.link.peer != "" {
		err = errBusy
	}
	if err != nil {
		out.release()
		out.end(err)
		return err
	}
	out.dated = slices.Contains(options, grpc.CallOption(Dated{}))
	for _, option := range options {
		if reached, ok := option.(grpc.PeerCallOption); ok {
			reached.PeerAddr.Addr = out.link.socket.RemoteAddr()
		}
	}
	return nil
}

func (c *caller) openFrame() frame {
	open, body := kindOpen, make([]byte, 0, 16+len(c.method))
	var timeout time.Duration
	if deadline, ok := c.ctx.Deadline(); ok {
		if c.dated {
			open, body = kindOpenDated, c.link.clock.appendReading(body)
		}
		timeout = max(time.Until(deadline), 1)
	}
	return frame{open, c.id, append(order.AppendUint64(body, uint64(timeout)), c.method...)}
}

// attend returns once the call is over. It ends the call with its context, and the link if that dies.
func (c *caller) attend() {
	var ticks <-chan time.Time
	if deadline, ok := c.ctx.Deadline(); !ok || time.Until(deadline) > 2*pingEvery {
		ticker := time.NewTicker(pingEvery)
		defer ticker.Stop()
		ticks = ticker.C
	}
	for heard, pings := c.link.heard.Load(), 0; ; {
		select {
		case <-c.over:
			return
		case <-c.ctx.Done():
			c.abandon(status.FromContextError(c.ctx.Err()).Err())
		case <-ticks:
			if now := c.link.heard.Load(); now != heard {
				heard, pings = now, 0
			}
			pings++
			if pings > maxQuietPings {
				c.link.lose(errSilent)
			} else {
				c.link.write(frame{kind: kindPing})
			}
		}
	}
}

// receiveOnly reads the one answer of a call that is over.
func (c *caller) receiveOnly(m any) error {
	if c.err != io.EOF {
		return c.err
	}
	if err := c.receive(m); err != io.EOF {
		return err
	}
	return status.Error(codes.Internal, "the call ended with no answer")
}

// SendMsg, like gRPC's, leaves it to RecvMsg to say why a call has ended.
func (c *caller) SendMsg(m any) error {
	if c.closed {
		return status.Error(codes.Internal, "a message was sent after the last")
	}
	var open frame
	if !c.streaming {
		open, c.closed = c.openFrame(), true
	}
	err := c.send(open, m, frame{})
	if err != nil {
		c.abandon(err)
	}
	if !c.streaming {
		go c.attend()
	} else if err != nil {
		return io.EOF
	}
	return nil
}

func (c *caller) CloseSend() error {
	if !c.closed {
		c.closed = true
		c.link.write(frame{kind: kindEnd, call: c.id})
	}
	return nil
}

func (c *caller) RecvMsg(m any) (err error) {
	if c.single {
		defer c.release()
		<-c.over
		return c.receiveOnly(m)
	}
	err = c.ctx.Err()
	if err != nil {
		return status.FromContextError(err).Err()
	}
	err = c.receive(m)
	if err != nil {
		c.abandon(err)
		c.release()
	}
	return err
}

func (c *caller) Context() context.Context   { return c.ctx }
func (*caller) Header() (metadata.MD, error) { return nil, nil }
func (*caller) Trailer() metadata.MD         { return nil }
