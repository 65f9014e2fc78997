package linux

import (
	"fmt"
	"maps"
	"os"
	goruntime "runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
)

// After a freeze, however short, the calls that signal(7) lists fail with EINTR. A program that handles no signal has no
// reason to expect that, so its failure is not scored. If it dies of that in the background, as a server may, nor is any later outcome.

// A process has survived its interruption once it is found asleep again, or has had survivalLooks. They are survivalGap apart.
const survivalGap, survivalLooks = time.Second, 10

// An interruption is of one thread. The mutex of hostFaults guards it.
type interruption struct {
	tid      int
	pid      int    // in the sandbox
	branch   string // see branchOf
	alarms   int64  // the sandbox's until then
	wasFatal bool
}

// noteInterruptedCalls is called just before a thaw.
func (p *process) noteInterruptedCalls() {
	if p.slot.cgroups == nil {
		return
	}
	found := map[int]*interruption{} // one for each process
	branches := map[int]string{}
	for _, tid := range p.slot.cgroups.threads() {
		if !isInterrupted(tid) {
			continue
		}
		if pid, err := readNumber(fmt.Sprint("/proc/", tid, "/status"), "\nTgid:\t"); err == nil {
			inner, _ := strconv.Atoi(innermostPid(int(pid))) // it is frozen, and so still there
			found[inner] = &interruption{tid: tid, pid: inner, branch: branchOf(int(pid), branches)}
		}
	}
	if len(found) == 0 {
		return
	}
	s := &p.hostFaults
	s.mu.Lock()
	defer s.mu.Unlock()
	s.interruptedAt = p.enclosure.awake.now()
	if s.interruptions == nil {
		s.interruptions = map[int]*interruption{}
	}
	alarms := s.traces.hostFaults().Alarms
	for pid, i := range found {
		i.alarms, s.interruptions[pid] = alarms, i
	}
	go func() {
		for look := 1; len(found) > 0 && ctxtime.Sleep(p.live, survivalGap); look++ {
			maps.DeleteFunc(found, func(_ int, i *interruption) bool { return s.settleInterruption(i, look == survivalLooks) })
		}
	}()
}

// branchOf returns the pid, in the sandbox, of the init's child that a process descends from. For a command's, that is its visitor.
func branchOf(pid int, known map[int]string) string {
	if _, found := known[pid]; !found {
		known[pid] = innermostPid(pid)
		if parent, _ := readNumber(fmt.Sprint("/proc/", pid, "/status"), "\nPPid:\t"); parent > 0 && innermostPid(int(parent)) != "1" {
			known[pid] = branchOf(int(parent), known)
		}
	}
	return known[pid]
}

// settleInterruption reports whether it is now known to have been fatal, or not.
func (s *hostFaults) settleInterruption(i *interruption, isLastLook bool) bool {
	mayYetDie := !isLastLook && isInState(i.tid, "RD")
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.wasFatalLocked(i) && !mayYetDie && s.interruptions[i.pid] == i {
		delete(s.interruptions, i.pid)
	}
	return i.wasFatal || !mayYetDie
}

// wasFatalLocked is false if the sandbox may have told the process to end.
func (s *hostFaults) wasFatalLocked(i *interruption) bool {
	i.wasFatal = i.wasFatal || s.traces.account.HasFailed(i.pid) && s.traces.hostFaults().Alarms == i.alarms
	return i.wasFatal
}

// hasLostAProcessLocked reports whether one has died of an interruption.
func (s *hostFaults) hasLostAProcessLocked() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(s.interruptions)), s.wasFatalLocked)
}

// forgetDeaths is for a command that has ended. Its own exit has told its caller of those among its processes.
func (s *hostFaults) forgetDeaths(visitorPid uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.interruptions, func(_ int, i *interruption) bool { return i.branch == fmt.Sprint(visitorPid) && s.wasFatalLocked(i) })
}

// isInterrupted reports whether a frozen thread is in a system call that the kernel will not restart.
func isInterrupted(tid int) bool {
	const epollWaitOnAMD64 = 232
	call, fd := systemCallOf(tid)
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

// systemCallOf returns the call in which a thread waits, and its first argument. The call is -1 if there is none.
func systemCallOf(tid int) (call int, first uint64) {
	text, _ := readStart(fmt.Sprint("/proc/", tid, "/syscall"))
	if _, err := fmt.Sscan(text, &call, &first); err != nil {
		return -1, 0 // it is running, or has ended
	}
	return call, first
}
