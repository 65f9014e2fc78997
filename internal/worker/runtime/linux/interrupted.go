package linux

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/threads"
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
func (s *hostFaults) noteInterruptedCalls() {
	p := s.process
	if p.slot.Cgroups == nil || !p.backend.isOnHostKernel() { // a guest kernel repeats its own calls
		return
	}
	found := map[int]*interruption{} // one for each process
	branches := map[int]string{}
	for _, tid := range p.slot.Cgroups.Threads() {
		if !threads.IsInterrupted(tid) {
			continue
		}
		if pid, err := kernel.ReadNumber(fmt.Sprint("/proc/", tid, "/status"), "\nTgid:\t"); err == nil {
			inner, _ := strconv.Atoi(kernel.InnermostPid(int(pid))) // it is frozen, and so still there
			found[inner] = &interruption{tid: tid, pid: inner, branch: threads.BranchOf(int(pid), branches)}
		}
	}
	if len(found) == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.interruptedAt = p.enclosure.awake.Now()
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

// settleInterruption reports whether it is now known to have been fatal, or not.
func (s *hostFaults) settleInterruption(i *interruption, isLastLook bool) bool {
	mayYetDie := !isLastLook && kernel.IsInState(i.tid, "RD")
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
