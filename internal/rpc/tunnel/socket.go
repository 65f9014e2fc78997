package tunnel

import (
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
)

// A Socket is an End over TCP. Until its CloseWrite it is set to reset when it is closed, which also covers the death
// of this process.
type Socket struct {
	stream End
	tcp    *net.TCPConn
	ended  atomic.Bool
	taken  atomic.Uint64 // bytes that have been read or spliced

	writing     sync.Mutex // held during a write, and guards the rest
	wasReset    bool
	confirmsEnd func() bool // set once a write has failed in a way that may hide a reset
}

// NewSocket returns the End that reads and writes through stream, which is tcp itself or a layer such as TLS above it.
func NewSocket(stream End, tcp *net.TCPConn) *Socket {
	_ = tcp.SetLinger(0) // it fails only if the socket is closed
	return &Socket{stream: stream, tcp: tcp}
}

func (s *Socket) Read(p []byte) (int, error) {
	n, err := s.stream.Read(p)
	s.taken.Add(uint64(n))
	// The kernel reports a reset once. If a write has had that error, a read sees a clean end.
	if err == io.EOF && s.disconnected() {
		s.writing.Lock() // no write blocks on a socket that is disconnected
		defer s.writing.Unlock()
		if s.wasReset || s.confirmsEnd != nil && !s.confirmsEnd() {
			return n, syscall.ECONNRESET
		}
	}
	return n, err
}

func (s *Socket) disconnected() (is bool) {
	if raw, err := s.tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_, err := syscall.Getpeername(int(fd))
			is = err != nil
		})
	}
	return is
}

func (s *Socket) Write(p []byte) (int, error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	n, err := s.stream.Write(p)
	s.noteWrite(err)
	return n, err
}

// noteWrite is called with writing held. EPIPE means that the peer ended its data before it reset the connection, and ENOTCONN
// takes no error from a read. Any other is how the connection broke, such as EHOSTUNREACH.
func (s *Socket) noteWrite(err error) {
	if errno, ok := errors.AsType[syscall.Errno](err); ok && errno != syscall.EPIPE && errno != syscall.ENOTCONN {
		s.wasReset = true
	}
}

// CloseWrite ends the data. All of it is then delivered, even after Close.
func (s *Socket) CloseWrite() error {
	s.keepUnsent()
	s.writing.Lock()
	defer s.writing.Unlock()
	err := s.stream.CloseWrite()
	s.noteWrite(err)
	return err
}

func (s *Socket) keepUnsent() {
	s.ended.Store(true)
	_ = s.tcp.SetLinger(-1)
}

// Close resets the connection, unless the data has been ended.
func (s *Socket) Close() error {
	if !s.ended.Load() {
		_ = s.tcp.Close() // first, so that TLS cannot say that the data has ended
	}
	return s.stream.Close()
}

// CloseInOrder ends the data and closes, as closing a net.Conn does.
func (s *Socket) CloseInOrder() error {
	s.keepUnsent()
	return s.Close()
}
