package port

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// HungUp reports whether the caller has closed its end, even if what it sent before has yet to be read.
func (c *Conn) HungUp() bool {
	socket, ok := c.Conn.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return true
	}
	watched := []unix.PollFd{{Events: unix.POLLRDHUP}}
	closed := raw.Control(func(fd uintptr) {
		watched[0].Fd = int32(fd)
		for err = unix.EINTR; err == unix.EINTR; {
			_, err = unix.Poll(watched, 0)
		}
	})
	return closed != nil || watched[0].Revents != 0
}
