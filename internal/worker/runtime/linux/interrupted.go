package linux

import (
	"fmt"
	"os"
	goruntime "runtime"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// After a freeze, however short, the calls that signal(7) lists fail with EINTR. A program that handles no signal has no
// reason to expect that, so its failure is not scored.

// noteInterruptedCalls is called just before a thaw.
func (p *process) noteInterruptedCalls() {
	if c := p.slot.cgroups; c != nil && slices.ContainsFunc(c.threads(), isInterrupted) {
		p.hostFaults.mu.Lock()
		defer p.hostFaults.mu.Unlock()
		p.hostFaults.interruptedAt = p.enclosure.awake.now()
	}
}

// isInterrupted reports whether a frozen thread is in a system call that the kernel will not restart.
func isInterrupted(tid int) bool {
	const epollWaitOnAMD64 = 232
	var call int
	var fd uint64
	text, _ := readStart(fmt.Sprint("/proc/", tid, "/syscall"))
	if _, err := fmt.Sscan(text, &call, &fd); err != nil {
		return false // it is running, or has ended
	}
	switch call {
	case unix.SYS_EPOLL_PWAIT, unix.SYS_EPOLL_PWAIT2, unix.SYS_SEMOP, unix.SYS_SEMTIMEDOP, unix.SYS_RT_SIGTIMEDWAIT:
		return true
	case unix.SYS_READ, unix.SYS_READV, unix.SYS_RECVFROM, unix.SYS_RECVMSG, unix.SYS_RECVMMSG, unix.SYS_ACCEPT, unix.SYS_ACCEPT4,
		unix.SYS_WRITE, unix.SYS_WRITEV, unix.SYS_SENDTO, unix.SYS_SENDMSG, unix.SYS_SENDMMSG, unix.SYS_CONNECT:
		// It is so only if the socket has a timeout. To ask that we would have to hold one of the sandbox's files, whose closing it can delay.
		target, _ := os.Readlink(fmt.Sprint("/proc/", tid, "/fd/", int32(fd)))
		return strings.HasPrefix(target, "socket:")
	}
	return call == epollWaitOnAMD64 && goruntime.GOARCH == "amd64"
}
