package threads

import (
	"fmt"
	"os"
	goruntime "runtime"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
)

// BranchOf returns the pid, in the sandbox, of the init's child that a process descends from. For a command's, that is its visitor.
func BranchOf(pid int, known map[int]string) string {
	if _, found := known[pid]; !found {
		known[pid] = kernel.InnermostPid(pid)
		if parent, _ := kernel.ReadNumber(fmt.Sprint("/proc/", pid, "/status"), "\nPPid:\t"); parent > 0 && kernel.InnermostPid(int(parent)) != "1" {
			known[pid] = BranchOf(int(parent), known)
		}
	}
	return known[pid]
}

// IsInterrupted reports whether a frozen thread is in a system call that the kernel will not restart.
func IsInterrupted(tid int) bool {
	const epollWaitOnAMD64 = 232
	call, fd := kernel.SystemCallOf(tid)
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
