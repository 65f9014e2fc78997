package wire

import (
	"context"
	"io"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/memory/budget"
	"github.com/swarmbox/swarmbox/internal/memory/buffers"
)

const (
	// A stream's sender waits once this much is unread, so that a slow reader holds up only its own call.
	windowBytes = 256 << 10
	// messageOverhead is counted for each message, so that empty ones fill a window too.
	messageOverhead = 128
	// A sender waits while the socket's backlog is over these. So a small message passes a large one.
	smallBacklogBytes, largeBacklogBytes = 1 << 20, 64 << 10
)

// A call is one end of a call. A unary one is a stream of one message each way.
type call struct {
	link *link
	id   uint32
	ctx  context.Context
	// calling is set at the caller's end.
	calling bool
	// single is set if this end receives just one message.
	single bool
	// hold is what it has of the node's memory. A caller has none if it trusts its callee.
	hold            *budget.Hold
	lastMessageCost int64 // only its reader uses this
	// arrival, if set, is where receive puts arrivedAt.
	arrival *time.Time
	// onEnd, if set, is called once.
	onEnd func()

	over              chan struct{} // closed by end
	arrived, credited chan struct{} // nil if nobody will wait for them

	// Guarded by the link's mu.
	inbox     []mem.BufferSlice
	arrivedAt time.Time // of the latest message
	noMore    bool      // the other end has sent its last message
	err       error     // why the call is over; io.EOF if it ended well
	owed      int       // received, and not yet credited
	consumed  int       // the part of that which has been read
	unread    int       // sent, and not yet credited
}

// end is final. It reports whether the call was still open.
func (c *call) end(err error) bool {
	c.link.mu.Lock()
	open := c.err == nil
	if open {
		c.err = err
		delete(c.link.calls, c.id)
	}
	c.link.mu.Unlock()
	if open {
		close(c.over)
		if c.onEnd != nil {
			c.onEnd()
		}
	}
	return open
}

// abandon ends the call. A caller sends a cancel even when its deadline has passed, which the callee knows already. After
// a cut, that packet is what reveals a dead connection.
func (c *call) abandon(err error) {
	if c.end(err) && c.calling {
		c.link.write(frame{kind: kindCancel, call: c.id})
	}
}

// wait returns an error if the call ends before something comes from ready.
func (c *call) wait(ready <-chan struct{}) error {
	if c.hold != nil {
		c.hold.AwaitPeer()
		defer c.hold.Busy()
	}
	select {
	case <-ready:
		return nil
	case <-c.over:
		return c.err
	case <-c.ctx.Done():
		return c.whyDone()
	}
}

func (c *call) awaitPeer() {
	if c.hold != nil {
		c.hold.AwaitPeer()
	}
}

// whyDone prefers the call's own end to the end of its context, which that may have caused.
func (c *call) whyDone() error {
	c.link.mu.Lock()
	defer c.link.mu.Unlock()
	if c.err != nil {
		return c.err
	}
	return status.FromContextError(c.ctx.Err()).Err()
}

// wants says whether to keep the next message. One that is too much ends the call, which may be nil.
func (c *call) wants(bytes int) bool {
	if c == nil {
		return false
	}
	c.link.mu.Lock()
	noMore, owed := c.noMore, c.owed
	c.link.mu.Unlock()
	var err error
	switch {
	case noMore || owed >= c.link.window():
		err = status.Error(codes.Internal, "a message came that was not asked for")
	case bytes > c.link.MaxMessageBytes:
		err = c.link.tooLarge(bytes)
	case !c.holdIfLarge(bytes):
		err = errBusy
	default:
		err = c.draw(c.arrivalBytes(bytes))
	}
	if err != nil {
		c.abandon(err)
	}
	return err == nil
}

func (l *link) tooLarge(bytes int) error {
	return status.Errorf(codes.ResourceExhausted, "a message of %d bytes is over the limit of %d", bytes, l.MaxMessageBytes)
}

func (c *call) deliver(message mem.BufferSlice) {
	c.link.mu.Lock()
	c.inbox, c.noMore = append(c.inbox, message), c.single
	c.owed += message.Len() + messageOverhead
	if c.arrival != nil {
		c.arrivedAt = c.link.socket.direct.arrivedAt()
	}
	c.link.mu.Unlock()
	env.Wake(c.arrived)
}

func (c *call) credit(bytes int) {
	if c != nil {
		c.link.mu.Lock()
		c.unread -= bytes
		c.link.mu.Unlock()
		env.Wake(c.credited)
	}
}

// receive decodes the next message into m. Those that came before the call ended are still read.
func (c *call) receive(m any) error {
	for {
		message, err := c.next()
		if message != nil {
			defer message.Free()
			return c.decode(message, m)
		}
		if err != nil {
			return err
		}
		select {
		case <-c.arrived:
		case <-c.over:
		case <-c.ctx.Done():
			return c.whyDone()
		}
	}
}

func (c *call) decode(message mem.BufferSlice, m any) error {
	if c.hold != nil {
		whole := message.MaterializeToBuffer(buffers.Pool) // which copies only one that came in pieces
		defer whole.Free()
		if err := c.drawDecoded(whole.ReadOnlyData(), m); err != nil {
			return err
		}
		if len(message) > 1 {
			message = mem.BufferSlice{whole}
		}
	}
	if err := c.link.Codec.Unmarshal(message, m); err != nil {
		return status.Errorf(codes.Internal, "decoding a message: %v", err)
	}
	return nil
}

// next returns a message, or why there will be none, or neither.
func (c *call) next() (message mem.BufferSlice, err error) {
	credit := 0
	c.link.mu.Lock()
	switch {
	case len(c.inbox) > 0:
		message, c.inbox[0] = c.inbox[0], nil
		c.inbox = c.inbox[1:]
		if c.arrival != nil {
			*c.arrival = c.arrivedAt
		}
		c.consumed += message.Len() + messageOverhead
		if c.consumed >= c.link.window()/4 && !c.noMore && c.err == nil {
			credit, c.owed, c.consumed = c.consumed, c.owed-c.consumed, 0
		}
	case c.err != nil:
		err = c.err
	case c.noMore:
		err = io.EOF
	}
	c.link.mu.Unlock()
	if credit > 0 {
		c.link.write(numberFrame(kindCredit, c.id, credit))
	}
	return message, err
}

// send writes m between two frames, either of which may be empty. If it is small, that is one write.
func (c *call) send(before frame, m any, after frame) error {
	cost, err := c.drawEncoded(m)
	if err != nil {
		return err
	}
	if cost > 0 {
		defer c.hold.Add(-cost)
	}
	encoded, err := c.link.Codec.Marshal(m)
	if err != nil {
		return status.Errorf(codes.Internal, "encoding a message: %v", err)
	}
	whole := encoded.MaterializeToBuffer(buffers.Pool)
	encoded.Free()
	defer whole.Free()
	body := whole.ReadOnlyData()
	if len(body) > c.link.MaxMessageBytes {
		return c.link.tooLarge(len(body))
	}
	if err := c.spend(len(body) + messageOverhead); err != nil {
		return err
	}
	if len(body) <= maxBodyBytes {
		return c.writeBelow(smallBacklogBytes, before, frame{kindMessage, c.id, body}, after)
	}

	select {
	case c.link.large <- struct{}{}:
		defer func() { <-c.link.large }()
	case <-c.over:
		return c.err
	case <-c.ctx.Done():
		return c.whyDone()
	}
	err = c.writeBelow(smallBacklogBytes, before, numberFrame(kindLarge, c.id, len(body)))
	for ; err == nil && len(body) > maxBodyBytes; body = body[maxBodyBytes:] {
		err = c.writeBelow(largeBacklogBytes, frame{kindPiece, c.id, body[:maxBodyBytes]})
	}
	if err != nil {
		return err
	}
	return c.writeBelow(largeBacklogBytes, frame{kindPiece, c.id, body}, after)
}

// spend waits until the window is open. A message may then be larger than what is left of it.
func (c *call) spend(bytes int) error {
	for {
		c.link.mu.Lock()
		open := c.unread < c.link.window()
		if open {
			c.unread += bytes
		}
		c.link.mu.Unlock()
		if open {
			return nil
		}
		if err := c.wait(c.credited); err != nil {
			return err
		}
	}
}

// writeBelow waits until the socket's backlog is within a bound, and writes unless the call is over.
func (c *call) writeBelow(backlog int, frames ...frame) error {
	for full := c.link.socket.fullerThan(backlog); full != nil; full = c.link.socket.fullerThan(backlog) {
		if err := c.wait(full); err != nil {
			return err
		}
	}
	select {
	case <-c.over:
		return c.err
	default:
	}
	if c.ctx.Err() != nil {
		return c.whyDone()
	}
	c.link.write(frames...)
	return nil
}
