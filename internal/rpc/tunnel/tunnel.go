// Package tunnel carries a TCP connection's bytes over other things: a call between nodes, or another connection.
package tunnel

import (
	"io"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// pieceBytes is the buffer of each direction.
	pieceBytes = 16 << 10
	// Linger is how long a connection that one side has left waits for the other.
	Linger = 30 * time.Second
	// StalledAfter replaces it while bytes are left to take. It is about how long Linux goes on offering a closed socket's data.
	StalledAfter = 5 * time.Minute
)

// An End is one end of a connection whose two directions can end apart. Read gives io.EOF only at the true end of the data.
// Closing it before CloseWrite breaks the connection, so that its peer gets an error and not the end of the data.
type End interface {
	io.ReadWriteCloser
	CloseWrite() error
}

// Join copies both ways until both have ended or either fails, and then closes both.
func Join(a, b End) { JoinWith(a, b, copyToEnd) }

// JoinWith is Join with another way to carry one direction to its end.
func JoinWith[E End](a, b E, carry func(to, from E) (readErr, writeErr error)) {
	closeBoth := sync.OnceFunc(func() {
		a.Close()
		b.Close()
	})
	defer closeBoth()
	type outcome struct{ readErr, writeErr error }
	ended := make(chan outcome, 2)
	pass := func(to, from E) {
		readErr, writeErr := carry(to, from)
		ended <- outcome{readErr, writeErr}
	}
	go pass(a, b)
	go pass(b, a)
	first := <-ended
	if first.readErr != nil {
		closeBoth()
	}
	if first.writeErr != nil {
		// What that peer sent before it went away is still to be passed on, and the other direction then ends too.
		defer time.AfterFunc(Linger, closeBoth).Stop()
	}
	<-ended
}

func copyToEnd(to, from End) (readErr, writeErr error) {
	piece := make([]byte, pieceBytes)
	for {
		n, err := from.Read(piece)
		if n > 0 {
			if _, err := to.Write(piece[:n]); err != nil {
				return nil, err
			}
		}
		if err == io.EOF {
			return nil, to.CloseWrite()
		}
		if err != nil {
			return err, nil
		}
	}
}

// A Watched End remembers why its data broke off.
type Watched struct {
	End
	closed  atomic.Bool
	readErr atomic.Pointer[error]
}

func (w *Watched) Read(p []byte) (int, error) {
	n, err := w.End.Read(p)
	if err != nil && err != io.EOF && !w.closed.Load() {
		w.readErr.CompareAndSwap(nil, &err)
	}
	return n, err
}

// Close keeps the errors that it causes out of ReadErr.
func (w *Watched) Close() error {
	w.closed.Store(true)
	return w.End.Close()
}

// ReadErr returns the first error of Read other than io.EOF, or nil.
func (w *Watched) ReadErr() error {
	if err := w.readErr.Load(); err != nil {
		return *err
	}
	return nil
}

// A Stream is either side of a call of Worker.Dial.
type Stream interface {
	Send(*nodev1.Traffic) error
	Recv() (*nodev1.Traffic, error)
}

// Over returns the End that a call carries. Closing it calls hangUp, which must end the call.
func Over(stream Stream, hangUp func()) End { return &streamEnd{stream: stream, hangUp: hangUp} }

type streamEnd struct {
	stream         Stream
	hangUp         func()
	unread         []byte
	ended, sentEnd atomic.Bool
	awaiting       atomic.Bool // Close is waiting for the worker
	receiving      sync.Mutex
	closing        sync.Once
}

func (e *streamEnd) Read(p []byte) (int, error) {
	for len(e.unread) == 0 {
		if e.ended.Load() {
			return 0, io.EOF
		}
		traffic, err := e.receive()
		if err == io.EOF { // the call is over, and the other side did not end its data
			return 0, io.ErrUnexpectedEOF
		} else if err != nil {
			return 0, err
		}
		e.unread = traffic.Data
		e.ended.Store(traffic.End)
	}
	n := copy(p, e.unread)
	e.unread = e.unread[n:]
	return n, nil
}

func (e *streamEnd) Write(p []byte) (written int, err error) {
	for written < len(p) {
		piece := p[written:min(len(p), written+pieceBytes)]
		if err := e.stream.Send(&nodev1.Traffic{Data: piece}); err != nil {
			return written, err
		}
		written += len(piece)
	}
	return written, nil
}

func (e *streamEnd) CloseWrite() error {
	err := e.stream.Send(&nodev1.Traffic{End: true})
	e.sentEnd.Store(err == nil)
	return err
}

// Close lets the worker end a call whose caller has ended its data, since a caller that hung up would take with it
// whatever the worker had yet to pass on. It waits for that only if the worker's data has ended too.
// Another Close meanwhile cuts that wait short.
func (e *streamEnd) Close() error {
	if e.awaiting.Load() {
		e.hangUp()
	}
	e.closing.Do(func() {
		caller, isCaller := e.stream.(grpc.ClientStream)
		switch {
		case !isCaller || !e.sentEnd.Load():
			e.hangUp()
		case e.ended.Load():
			e.awaiting.Store(true)
			e.awaitEnd(caller, StalledAfter)
		default:
			go e.awaitEnd(caller, Linger)
		}
	})
	return nil
}

func (e *streamEnd) awaitEnd(caller grpc.ClientStream, patience time.Duration) {
	defer e.hangUp()
	defer time.AfterFunc(patience, e.hangUp).Stop()
	for err := caller.CloseSend(); err == nil; {
		_, err = e.receive()
	}
}

func (e *streamEnd) receive() (*nodev1.Traffic, error) {
	e.receiving.Lock()
	defer e.receiving.Unlock()
	return e.stream.Recv()
}
