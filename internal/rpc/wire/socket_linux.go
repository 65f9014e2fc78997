package wire

import (
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// unsentBytes bounds what waits in the kernel, where a small frame cannot pass it.
const unsentBytes = 256 << 10

// direct reads and writes without telling Go's scheduler. These calls cannot block, and telling it
// wakes its monitor thread, which costs more than they do.
type direct struct {
	conn    net.Conn
	raw     syscall.RawConn // nil if conn is not a socket
	in, out transfer
	// The other arguments of recvmsg. stamp is when the bytes that were last read came in, by the wall clock.
	header unix.Msghdr
	vector unix.Iovec
	stamp  struct {
		unix.Cmsghdr
		unix.Timespec
	}
}

// A transfer holds a system call's arguments and results, so that making one allocates nothing.
type transfer struct {
	buffer []byte
	n      int
	errno  syscall.Errno
	try    func(fd uintptr) (done bool)
}

// sends tells the race detector what package syscall would: a read comes after the write that it reads.
var sends atomic.Uint32

func (d *direct) init(conn net.Conn) {
	d.conn = conn
	if tcp, ok := conn.(*net.TCPConn); ok {
		d.raw, _ = tcp.SyscallConn()
	}
	if d.raw != nil {
		_ = d.raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) }) // every socket has it
	}
	d.in.try = func(fd uintptr) bool { return d.receive(fd) != unix.EAGAIN }
	d.out.try = func(fd uintptr) bool { d.send(fd); return true }
}

func (d *direct) send(fd uintptr) {
	b := d.out.buffer
	_ = d.out.ended(unix.RawSyscall6(unix.SYS_SENDTO, fd, uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0))
}

func (d *direct) receive(fd uintptr) syscall.Errno {
	d.vector.Base = &d.in.buffer[0]
	d.vector.SetLen(len(d.in.buffer))
	d.header = unix.Msghdr{Iov: &d.vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&d.stamp))}
	d.header.SetControllen(int(unsafe.Sizeof(d.stamp)))
	errno := d.in.ended(unix.RawSyscall(unix.SYS_RECVMSG, fd, uintptr(unsafe.Pointer(&d.header)), unix.MSG_DONTWAIT))
	d.vector.Base = nil
	return errno
}

// arrivedAt is when the bytes that were last read came in. Only the reader calls it.
func (d *direct) arrivedAt() time.Time {
	now := time.Now()
	if d.header.Controllen == 0 { // the kernel takes a moment to begin stamping
		return now
	}
	return now.Add(-time.Duration(max(0, now.UnixNano()-d.stamp.Nano())))
}

func (t *transfer) ended(n, _ uintptr, errno syscall.Errno) syscall.Errno {
	t.errno = errno
	if errno == 0 {
		t.n = int(n)
	}
	return errno
}

func (d *direct) read(p []byte) (int, error) {
	if d.raw == nil || len(p) == 0 {
		return d.conn.Read(p)
	}
	d.in.buffer, d.in.n = p, 0
	err := d.raw.Read(d.in.try)
	d.in.buffer = nil
	sends.Load()
	switch {
	case err != nil:
		return 0, err
	case d.in.errno != 0:
		return 0, d.in.errno
	case d.in.n == 0:
		return 0, io.EOF
	}
	return d.in.n, nil
}

// writeSome returns how much of p the kernel took without waiting.
func (d *direct) writeSome(p []byte) int {
	if d.raw == nil || len(p) == 0 {
		return 0
	}
	sends.Add(1)
	d.out.buffer, d.out.n = p, 0
	_ = d.raw.Write(d.out.try)
	d.out.buffer = nil
	return d.out.n
}

// dropAfter has the kernel end the connection once its packets go unacknowledged for that long.
func (d *direct) dropAfter(silence time.Duration) {
	if d.raw != nil {
		_ = d.raw.Control(func(fd uintptr) { // every TCP socket has these options
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(silence.Milliseconds()))
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes)
		})
	}
}

// acks returns the zero value if the connection is closed, or is not TCP.
func (d *direct) acks() (state ackState) {
	if d.raw != nil {
		_ = d.raw.Control(func(fd uintptr) {
			info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
			if err == nil && info.State != unix.BPF_TCP_CLOSE {
				state.awaited = info.Unacked > 0
				state.retransmitting = state.awaited && (info.Retrans > 0 || info.Backoff > 0 || info.Ca_state != 0)
				state.bytes, state.lastAgo = info.Bytes_acked, time.Duration(info.Last_ack_recv)*time.Millisecond
			}
		})
	}
	return state
}

func (d *direct) useCongestion(name string) {
	if d.raw != nil && name != "" {
		_ = d.raw.Control(func(fd uintptr) { _ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name) })
	}
}
