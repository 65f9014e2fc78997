package tunnel

import (
	"cmp"

	"golang.org/x/sys/unix"
)

// These pass data on without copying it. They are only for a Socket with no layer above TCP.

// AwaitData returns when a Read would not wait, with how many bytes there are. At the end or an error that is 0.
func (s *Socket) AwaitData() (unread int) {
	if raw, err := s.tcp.SyscallConn(); err == nil {
		_ = raw.Read(func(fd uintptr) bool { // if it fails, so will Read
			if unread, _ = unix.IoctlGetInt(int(fd), unix.SIOCINQ); unread > 0 {
				return true
			}
			ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
			return ready != 0
		})
	}
	return unread
}

// SpliceTo moves up to n of the bytes that AwaitData has found into an empty pipe.
func (s *Socket) SpliceTo(pipe, n int) (moved int, err error) {
	raw, err := s.tcp.SyscallConn()
	if err != nil {
		return 0, err
	}
	closed := raw.Control(func(fd uintptr) { moved, err = splice(int(fd), pipe, n) })
	if err == unix.EAGAIN {
		return 0, nil
	}
	s.taken.Add(uint64(moved))
	return moved, cmp.Or(closed, err)
}

// SpliceFrom sends the n bytes that a pipe holds. Each step that takes CPU, and none that waits, is run by inTurn.
func (s *Socket) SpliceFrom(pipe, n int, inTurn func(step func())) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	raw, err := s.tcp.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Write(func(fd uintptr) bool {
		inTurn(func() {
			for err = nil; n > 0 && err == nil; {
				var moved int
				moved, err = splice(pipe, int(fd), n)
				n -= moved
			}
		})
		return err != unix.EAGAIN
	})
	// A splice that meets a reset after moving some bytes drops that error, and the next gets EPIPE.
	if err != nil {
		s.confirmsEnd = s.receivedFIN
	}
	s.noteWrite(err)
	return cmp.Or(closed, err)
}

// receivedFIN is for a socket with nothing left to read. The kernel counts a FIN as one byte.
func (s *Socket) receivedFIN() bool { return s.info().Bytes_received == s.taken.Load()+1 }

// Delivery returns how much the peer has acknowledged, and whether the kernel is still trying to give it more.
func (s *Socket) Delivery() (acknowledged uint64, pending bool) {
	info := s.info()
	return info.Bytes_acked, info.State != unix.BPF_TCP_CLOSE && (info.Unacked > 0 || info.Notsent_bytes > 0)
}

// info is all zeros once the socket is closed.
func (s *Socket) info() (info unix.TCPInfo) {
	if raw, err := s.tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if got, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				info = *got
			}
		})
	}
	return info
}

func splice(from, to, n int) (int, error) {
	for {
		if moved, err := unix.Splice(from, nil, to, nil, n, unix.SPLICE_F_NONBLOCK); err != unix.EINTR {
			return int(max(moved, 0)), err
		}
	}
}
