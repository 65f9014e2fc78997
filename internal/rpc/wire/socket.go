package wire

import (
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/memory/budget"
	"github.com/swarmbox/swarmbox/internal/memory/buffers"
	"github.com/swarmbox/swarmbox/internal/rpc/port"
)

// maxBacklogBytes is far more than senders that wait for room can queue. It ends a connection whose
// other end asks for answers and does not read them.
const maxBacklogBytes = 32 << 20

var errBacklog = errors.New("the other end is not reading")

// A socket is a connection whose writes never wait. What the kernel does not take at once, and what
// comes during another write, is queued, and goes out together.
type socket struct {
	net.Conn
	direct  direct
	acks    ackWatch
	greeted bool
	// openHold is set if the other end is not trusted, and so pays for the backlog.
	openHold func(bytes int64) *budget.Hold

	mu          sync.Mutex
	writing     bool
	queued      *[]byte       // nil if there is nothing
	backlog     int           // the bytes queued, or taken from the queue and not yet written
	drained     chan struct{} // made by whoever waits for the backlog to shrink
	err         error
	hold        *budget.Hold
	backlogCost int64
}

func newSocket(conn net.Conn, deadAfter time.Duration) *socket {
	s := &socket{Conn: conn}
	if guarded, ok := conn.(*port.Conn); ok {
		conn = guarded.Conn
	}
	if tcp, ok := conn.(*net.TCPConn); ok {
		_ = tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: keepAliveAfter, Interval: deadAfter})
	}
	s.direct.init(conn)
	s.acks.init(&s.direct, deadAfter)
	return s
}

func (s *socket) Read(p []byte) (int, error) {
	if !s.greeted {
		return s.Conn.Read(p) // a server's port bounds what a stranger may send
	}
	return s.direct.read(p)
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.backlog > maxBacklogBytes {
		s.fail(errBacklog)
	}
	if s.err != nil {
		return 0, s.err
	}
	s.acks.watch()
	if s.writing {
		s.queue(p)
		return len(p), nil
	}

	s.writing = true
	s.mu.Unlock()
	rest := p[s.direct.writeSome(p):] // drain meets any error again
	s.mu.Lock()
	s.writing = len(rest) > 0 || s.queued != nil
	if s.writing {
		s.backlog += len(rest)
		s.drawBacklog()
		go s.drain(new(slices.Clone(rest)))
	}
	return len(p), nil
}

func (s *socket) queue(p []byte) {
	if s.queued == nil {
		s.queued = buffers.Pool.Get(len(p))
		*s.queued = (*s.queued)[:0]
	}
	*s.queued = append(*s.queued, p...)
	s.backlog += len(p)
	s.drawBacklog()
}

// drain writes batch and then the queue, waiting for the kernel as long as it takes.
func (s *socket) drain(batch *[]byte) {
	for batch != nil {
		var err error
		size := len(*batch)
		if size > 0 {
			_, err = s.Conn.Write(*batch)
		}
		buffers.Pool.Put(batch)

		s.mu.Lock()
		if err != nil {
			s.fail(err)
		}
		batch, s.queued, s.backlog = s.queued, nil, s.backlog-size
		s.drawBacklog()
		s.writing = batch != nil
		if s.drained != nil {
			close(s.drained)
			s.drained = nil
		}
		s.mu.Unlock()
	}
}

// fail closes the connection, which is how its reader hears.
func (s *socket) fail(err error) {
	if s.err == nil {
		s.err = err
		go s.Conn.Close()
	}
}

// fullerThan returns nil if the backlog is within bytes, and else a channel that closes as it shrinks.
func (s *socket) fullerThan(bytes int) <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.backlog <= bytes {
		return nil
	}
	if s.drained == nil {
		s.drained = make(chan struct{})
	}
	return s.drained
}
