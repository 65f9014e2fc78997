package keeper

import (
	"fmt"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A server that is stopped or starved lets its callers' own timers fire, and they blame their programs. So the server
// sends beats, and when those stop the keeper fails each call just before its caller would give up.

const (
	beatEvery, stalledAfter = 25 * time.Millisecond, 100 * time.Millisecond
	lookEvery, failMargin   = 10 * time.Millisecond, 50 * time.Millisecond
	// A caller that states no timeout scores any failure, and gives up after 10 s of silence at the least. So a stall that
	// keeps one waiting this long counts as the server's death.
	deadAfter = 7 * time.Second
	headBytes = 4096
)

// A Protocol is what a keeper must know of the server's, to fail a call for it.
type Protocol struct {
	// Timeout reads what a request's first bytes say of its caller's timeout, or returns 0.
	Timeout func(head []byte) time.Duration
	// Failure is a whole answer, and LateFailure ends one that has begun.
	Failure, LateFailure []byte
}

// A heldSocket is the keeper's copy of a connection.
type heldSocket struct {
	fd                int
	inCall, answering bool
	deadline          time.Duration // on the clock of now, or 0
	looks             int           // how many of this stall have found its call waiting
	failed            bool
}

// A standIn holds the server's sockets, and looks after them while it is stalled.
type standIn struct {
	Protocol
	link, listener int
	command        *os.Process
	held           map[uint64]*heldSocket
	accepted       []*heldSocket // during this stall
	lookedAt       time.Duration // or when the server last spoke
}

// now is the same in both processes.
func now() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &t) // every kernel has it
	return time.Duration(t.Nano())
}

// awaitServer returns true when the server has sent a message or has gone, and false if it is as good as dead.
func (s *standIn) awaitServer() bool {
	s.lookedAt = now()
	if isReadable(s.link, stalledAfter) {
		return true
	}
	for !isReadable(s.link, lookEvery) {
		if canWait := s.look(); isStopped(s.command) { // as both are by Ctrl-Z
			s.forgetLooks()
		} else if !canWait {
			fmt.Fprintf(os.Stderr, "swarmbox: the proxy has not run for %v, and its command would score that: killing the command\n", deadAfter)
			return false
		}
	}
	s.forgetLooks()
	for _, socket := range s.accepted {
		if !socket.failed {
			send(s.link, message{Kind: holdSocket}, socket.fd)
		}
		_ = unix.Close(socket.fd)
	}
	s.accepted = nil
	return true
}

func (s *standIn) forgetLooks() {
	for _, socket := range s.held {
		socket.looks = 0
	}
	for _, socket := range s.accepted {
		socket.looks = 0
	}
}

// look reports whether every caller can wait longer.
func (s *standIn) look() (canWait bool) {
	for {
		fd, _, err := unix.Accept4(s.listener, unix.SOCK_CLOEXEC)
		if err != nil {
			break
		}
		s.accepted = append(s.accepted, &heldSocket{fd: fd})
	}
	at, mostLooks := now(), 0
	for _, socket := range s.held {
		mostLooks = max(mostLooks, s.tend(socket, at))
	}
	for _, socket := range s.accepted {
		mostLooks = max(mostLooks, s.tend(socket, at))
	}
	s.lookedAt = at
	return time.Duration(mostLooks)*lookEvery < deadAfter // looks leave out a freeze of the whole machine
}

// tend returns how many looks have found a call that it cannot fail.
func (s *standIn) tend(socket *heldSocket, at time.Duration) (looks int) {
	if !socket.inCall {
		var head [headBytes]byte
		if n, _, _ := unix.Recvfrom(socket.fd, head[:], unix.MSG_PEEK|unix.MSG_DONTWAIT); n > 0 {
			socket.inCall, socket.deadline = true, s.deadlineOf(head[:n], s.lookedAt)
		}
	}
	switch {
	case !socket.inCall || socket.failed:
	case socket.deadline == 0:
		socket.looks++
	case at >= socket.deadline-failMargin:
		answer := s.Failure
		if socket.answering {
			answer = s.LateFailure
		}
		_ = unix.Send(socket.fd, answer, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL) // or else the caller finds its answer cut short
		_ = unix.Shutdown(socket.fd, unix.SHUT_RDWR)                          // so the server takes the caller to have gone
		socket.failed = true
	}
	return socket.looks
}

func (p Protocol) deadlineOf(head []byte, sent time.Duration) time.Duration {
	if timeout := p.Timeout(head); timeout > 0 {
		return sent + timeout
	}
	return 0
}

func isReadable(fd int, within time.Duration) bool {
	for {
		n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, int(within.Milliseconds()))
		if err != unix.EINTR {
			return n != 0
		}
	}
}

func isStopped(process *os.Process) bool {
	proc, err := procfs.NewProc(process.Pid)
	if err != nil {
		return false
	}
	stat, _ := proc.Stat()
	return stat.State == "T"
}
