package etcdlog

import (
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Raft's streams are a trickle of small packets that every lease waits for, and neither kind of
// congestion control serves them always. BBR sizes its window by the fastest recent round trip, so it
// starves a link that has just slowed. Reno, like CUBIC, halves it at each loss, so it starves one
// that is slow and lossy. Streams therefore use Reno, and BBR for lossMemory after they have lost
// packets. A kernel that refuses either keeps what it has.
const lossMemory = 10 * time.Second

// When a slow link mends, packets overtake those still on their way, which looks like loss. So it is
// believed only if it goes on for longer than a packet can be on its way.
const lossBelievedAfter = 1500 * time.Millisecond

// A spell is a run of signs of loss, each within lossMemory of the last.
type spell struct{ first, last time.Time }

func (s spell) with(sign time.Time) spell {
	if sign.Sub(s.last) >= lossMemory {
		s.first = sign
	}
	return spell{s.first, sign}
}

func (s spell) lossy(now time.Time) bool {
	return now.Sub(s.last) < lossMemory && s.last.Sub(s.first) > lossBelievedAfter
}

// A streamListener tunes the connections that it accepts. Raft's streams flow from that end.
type streamListener struct {
	net.Listener
	mu     sync.Mutex
	losses spell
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

func (l *streamListener) isLossy(overtaken bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if overtaken {
		l.losses = l.losses.with(now)
	}
	return l.losses.lossy(now)
}

func (c *streamConn) Write(b []byte) (int, error) {
	_ = c.socket.Control(func(fd uintptr) {
		// A packet that has overtaken another shows a loss. A mere delay causes retransmissions too.
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if lossy := c.listener.isLossy(err == nil && info.Sacked > 0); c.lossy.Swap(lossy) != lossy {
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
