package keeper

import (
	"errors"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/swarmbox/swarmbox/internal/rpc/port"
)

// Hold keeps a TCP listener, and each connection that it accepts, from breaking when this process dies. It is called once.
func (l *Link) Hold(listener net.Listener) net.Listener {
	l.hold(holdListener, listener.(syscall.Conn))
	held := heldListener{listener, l, make(chan arrival)}
	go held.acceptOwn()
	go held.acceptKeepers()
	return held
}

// hold gives the keeper a copy of a socket, and returns the number that it goes by.
func (l *Link) hold(as kind, socket syscall.Conn) uint64 {
	number := l.sockets.Add(1)
	if raw, err := socket.SyscallConn(); err == nil { // or else it is closed
		_ = raw.Control(func(fd uintptr) { send(l.socket, message{Kind: as, Number: number}, int(fd)) })
	}
	return number
}

type heldListener struct {
	net.Listener
	link     *Link
	arrivals chan arrival
}

type arrival struct {
	conn net.Conn
	err  error
}

func (l heldListener) acceptOwn() {
	for a := (arrival{}); !errors.Is(a.err, net.ErrClosed); l.arrivals <- a {
		a.conn, a.err = l.Listener.Accept()
	}
}

// acceptKeepers takes the connections that came during a stall.
func (l heldListener) acceptKeepers() {
	for {
		_, socket, ok := receive(l.link.socket)
		if !ok {
			return
		}
		file := os.NewFile(uintptr(socket), "connection")
		conn, err := net.FileConn(file)
		file.Close()
		if err == nil && port.Admits(l.Listener, conn) {
			l.arrivals <- arrival{conn: conn}
		}
	}
}

func (l heldListener) Accept() (net.Conn, error) {
	a := <-l.arrivals
	if a.err != nil {
		return nil, a.err
	}
	socket := a.conn.(*net.TCPConn)
	return &heldConn{TCPConn: socket, link: l.link, number: l.link.hold(holdSocket, socket)}, nil
}

// A heldConn tells the keeper how far its call has got.
type heldConn struct {
	*net.TCPConn
	link              *Link
	number            uint64
	inCall, answering atomic.Bool
	dropping          sync.Once
}

func (c *heldConn) Read(p []byte) (int, error) {
	n, err := c.TCPConn.Read(p)
	// While a call ends, the server may read ahead by one byte.
	if n > 1 && !c.inCall.Swap(true) {
		send(c.link.socket, message{callBegan, c.number, c.link.protocol.deadlineOf(p[:n], now())})
	}
	return n, err
}

func (c *heldConn) Write(p []byte) (int, error) {
	if !c.answering.Swap(true) {
		c.tell(answerBegan)
	}
	return c.TCPConn.Write(p)
}

func (c *heldConn) Close() error {
	defer c.dropping.Do(func() { c.tell(dropSocket) })
	return c.TCPConn.Close()
}

func (c *heldConn) tell(what kind) { send(c.link.socket, message{Kind: what, Number: c.number}) }

// NoteState is the ConnState of a server whose listener may be held.
func NoteState(conn net.Conn, state http.ConnState) {
	if c, held := conn.(*heldConn); held && state == http.StateIdle {
		c.inCall.Store(false)
		c.answering.Store(false)
		c.tell(callEnded)
	}
}
