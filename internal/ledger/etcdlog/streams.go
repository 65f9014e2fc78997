package etcdlog

import (
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Raft's streams are a trickle of small packets that every lease waits for, and neither kind of
// congestion control serves them always. BBR sizes its window by the fastest recent round trip, so it
// starves a link that has just slowed. Reno, like CUBIC, halves it at each loss, so it starves one
// that is slow and lossy. Streams therefore use Reno, and BBR for lossMemory after any has lost a
// packet. A kernel that refuses either keeps what it has.
const lossMemory = 10 * time.Second

// A streamListener tunes the connections that it accepts. Raft's streams flow from that end.
type streamListener struct {
	net.Listener
	lossAt atomic.Pointer[time.Time]
}

type streamConn struct {
	net.Conn
	socket   syscall.RawConn
	listener *streamListener
	lossy    atomic.Bool
}

func (l *streamListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	socket, _ := conn.(*net.TCPConn).SyscallConn() // it fails only for a nil connection
	_ = socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(transferTimeout.Milliseconds()))
		useControl(fd, false)
	})
	return &streamConn{Conn: conn, socket: socket, listener: l}, nil
}

func (c *streamConn) Write(b []byte) (int, error) {
	_ = c.socket.Control(func(fd uintptr) {
		// A packet that has overtaken another shows a loss. A mere delay causes retransmissions too.
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Sacked > 0 {
			c.listener.lossAt.Store(new(time.Now()))
		}
		at := c.listener.lossAt.Load()
		if lossy := at != nil && time.Since(*at) < lossMemory; c.lossy.Swap(lossy) != lossy {
			useControl(fd, lossy)
		}
	})
	return c.Conn.Write(b)
}

func useControl(fd uintptr, lossy bool) {
	name := "reno"
	if lossy {
		name = "bbr"
	}
	_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
}
