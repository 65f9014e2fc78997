package wire

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"github.com/swarmbox/swarmbox/internal/rpc/port"
	"github.com/swarmbox/swarmbox/internal/timing"
)

const (
	handshakeTimeout = 4 * timing.SlowRoundTrip

	// readBufferBytes is small, since a witness has a connection from every worker. Larger bodies skip it.
	readBufferBytes = 4 << 10
	// The kernel looks for the other end of a connection that has been idle this long.
	keepAliveAfter = time.Minute
)

var errProtocol = errors.New("the other end does not speak Swarmbox's protocol between nodes")

// A link is one connection, at either end.
type link struct {
	*Config
	calling bool // this is the caller's end
	socket  *socket
	stream  net.Conn             // the socket, or TLS on it
	other   *tls.ConnectionState // nil without TLS
	peer    string               // empty if the other end is trusted
	evict   func()
	wanted  Identity      // at the callee's end: whom the caller means to reach
	large   chan struct{} // holds a token while a large message is being sent
	heard   atomic.Uint32 // counts frames
	clock   clock
	// timedOut says that the kernel has dropped it, since its packets went unacknowledged.
	timedOut atomic.Bool

	// The large message that is coming in. Only the reader uses this.
	partial struct {
		call    *call // nil if the pieces are not wanted
		pieces  mem.BufferSlice
		missing int
	}

	mu     sync.Mutex // guards the state of the calls too
	calls  map[uint32]*call
	broken error
}

// newLink returns once both ends have been greeted, or closes conn. The identity is the callee's.
func newLink(config *Config, conn net.Conn, caller bool, callee Identity, deadAfter time.Duration) (*link, error) {
	l := &link{Config: config, calling: caller, socket: newSocket(conn, deadAfter), large: make(chan struct{}, 1), calls: map[uint32]*call{}}
	l.socket.direct.useCongestion(config.Congestion)
	switch {
	case config.TLS == nil:
		l.stream = l.socket
	case caller:
		l.stream = tls.Client(l.socket, config.TLS)
	default:
		l.stream = tls.Server(l.socket, config.TLS)
	}
	_ = conn.SetDeadline(time.Now().Add(handshakeTimeout))
	greet := l.greetCaller
	if caller {
		greet = l.greetCallee
	}
	if err := greet(callee); err != nil {
		_ = conn.Close()
		return nil, fmt.Errorf("handshake: %w", err)
	}
	_ = conn.SetDeadline(time.Time{})
	port.NoteNode(conn.RemoteAddr())
	l.socket.greeted, l.evict = true, func() { l.close(errBusy) }
	if secure, ok := l.stream.(*tls.Conn); ok {
		l.other = new(secure.ConnectionState())
	}
	if config.Peer != nil {
		l.peer = config.Peer(l.other)
	}
	if l.peer != "" {
		l.socket.mu.Lock()
		l.socket.openHold = l.openHold
		l.socket.mu.Unlock()
	}
	return l, nil
}

func (l *link) allow(method string) error {
	if l.other == nil {
		return nil
	}
	return l.Allow(l.other, method)
}

// write does not wait, and says nothing of failure, which breaks the link and so ends its calls.
func (l *link) write(frames ...frame) {
	if err := writeFrames(l.stream, frames...); err != nil {
		l.lose(err)
	}
}

// read handles frames until the link breaks, and waits for nothing else. Frames that are only for a caller or only for a
// callee go to own, with their call if that is still open.
func (l *link) read(own func(frame, *call) error) {
	in := &arrivals{link: l}
	reader, header := bufio.NewReaderSize(in, readBufferBytes), new([headerBytes]byte)
	for {
		f, buffer, err := readFrame(reader, header)
		if err == nil {
			l.heard.Add(1)
			err = l.take(f, buffer, own)
		}
		if err != nil {
			l.lose(err)
			return
		}
		if l.partial.call == nil {
			in.since = time.Time{}
		}
	}
}

func (l *link) take(f frame, buffer mem.Buffer, own func(frame, *call) error) error {
	l.mu.Lock()
	c, p := l.calls[f.call], &l.partial
	if p.call != nil && p.call.err != nil {
		p.call, p.pieces = nil, nil
	}
	l.mu.Unlock()
	switch f.kind {
	case kindMessage:
		if c.wants(len(f.body)) {
			c.deliver(mem.BufferSlice{buffer})
		}
	case kindLarge:
		p.call, p.pieces, p.missing = nil, nil, f.number()
		if c.wants(p.missing) {
			p.call = c
			c.awaitPeer()
		}
	case kindPiece:
		if len(f.body) == 0 || len(f.body) != min(p.missing, maxBodyBytes) {
			return errProtocol
		}
		if c != nil && c.hold != nil {
			c.hold.Moved(len(f.body))
		}
		p.missing -= len(f.body)
		if c == nil || c != p.call {
			buffer.Free()
			break
		}
		p.pieces = append(p.pieces, buffer)
		if p.missing == 0 {
			c.deliver(p.pieces)
			p.call, p.pieces = nil, nil
		}
	case kindCredit:
		c.credit(f.number())
	case kindPing:
		l.write(frame{kind: kindPong})
	case kindPong:
	default:
		return own(f, c)
	}
	return nil
}

func (l *link) lose(cause error) {
	if errors.Is(cause, syscall.ETIMEDOUT) {
		l.timedOut.Store(true)
	}
	l.close(status.Errorf(codes.Unavailable, "the connection to %s was lost: %v", l.socket.RemoteAddr(), cause))
}

// close ends every call with err.
func (l *link) close(err error) {
	l.mu.Lock()
	calls, first := l.calls, l.broken == nil
	if first {
		l.calls, l.broken = nil, err
	}
	l.mu.Unlock()
	if first {
		_ = l.socket.Close()
		for _, c := range calls {
			c.end(err)
		}
	}
}
