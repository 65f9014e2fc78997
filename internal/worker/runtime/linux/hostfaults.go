package linux

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/hostlimits"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/scratch"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/threads"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
)

// A host can fail a sandbox without ending it: it kills one of its processes, refuses it a new one, or
// drops what it wrote. The program then goes on to a wrong answer, with any exit code. So before a result,
// a command's exit or a file is passed on, the worker looks for such failures, and if there was one the sandbox is lost.

// A hostFaults is what the worker has found out about one sandbox's host.
type hostFaults struct {
	process *process

	refusedForks int64       // the enclosure's count at the start
	delays       delays      // likewise
	heldTooMuch  atomic.Bool // the guard has killed it
	sentPackets  atomic.Bool // by the time that something in it failed

	mu            sync.Mutex // held while looking, so that the slot cannot pass to another sandbox meanwhile
	memoryKills   int64      // at the sandbox's own limit
	lost          error
	holds         []hold
	ownStops      time.Duration // the part of the traced stops that were the worker's own freezes
	paused        time.Duration // all of its pauses together
	ownFreeze     *ownFreeze
	interruptedAt time.Duration         // on the awake clock: when a freeze last made a system call fail
	interruptions map[int]*interruption // by pid: those that were fatal, or may yet be
	spells        busySpells
	traces        traces // until it is settled
}

func (s *hostFaults) isSettled() bool { return s.process.life.hasReached(stageSettled) }

func (s *hostFaults) loss() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.lost
}

// vouch fails if the sandbox is lost. Otherwise it counts the processes that were killed at its own limit of memory.
func (p *process) vouch() (memoryKills int64, lost error) {
	s := &p.hostFaults
	s.mu.Lock()
	defer s.mu.Unlock()
	p.hostFaults.examineLocked()
	return s.memoryKills, s.lost
}

func (s *hostFaults) examineLocked() {
	p := s.process
	if s.isSettled() {
		return
	}
	kills, err := p.slot.OwnMemoryKills(p.enclosure.oomLog)
	s.memoryKills = kills + s.traces.account.Kills()
	if err == nil {
		err = s.traces.check()
	}
	if err == nil {
		err = p.storage().CheckDisk()
	}
	if err == nil {
		err = p.slot.CheckForks(p.maxProcesses)
	}
	if err == nil {
		err = p.enclosure.changes.Check(&p.root)
	}
	if err == nil && p.enclosure.forks.AnySince(s.refusedForks) {
		err = hostlimits.ErrHostRefusedFork
	}
	if err != nil {
		err = s.blameExcessLocked(err)
		p.logLoss(err)
		s.loseLocked(err)
	}
}

// delays count the times that the host has kept a sandbox waiting for long.
type delays struct {
	pauses      int64                  // of the worker, through which all its traffic passes
	briefPauses time.Duration          // likewise
	stalls      int64                  // of its disks
	overdue     time.Duration          // of their requests
	exhaustions hostlimits.Exhaustions // of the host's totals
	at          time.Duration          // on the awake clock
	stopped     time.Duration          // by a program of the host; it is 0 at the sandbox's start
	paused      time.Duration          // by its user; likewise
	lockSpins   time.Duration          // for its neighbours' locks; likewise
	upsets      int64                  // its own alarms and late failures, which a delay may cause; likewise
	alarms      int64                  // the first of those alone
	// outputIsVerdict is the request's of the program or command that began then.
	outputIsVerdict bool
}

// A slow disk may be why a program timed out if it has taken so much of its time, and at least this fraction.
const slowDiskTime, slowDiskFraction = time.Second, 10

func (d delays) diskWasSlowSince(before delays) bool {
	return d.overdue-before.overdue >= max(slowDiskTime, (d.at-before.at)/slowDiskFraction)
}

// diskHeldUpSince reports whether a disk may be why something has run out of time.
func (d delays) diskHeldUpSince(before delays) bool {
	return d.stalls > before.stalls || d.diskWasSlowSince(before)
}

// hostFailedStart does not go by the init alone, which blames a slow start on the request once that has used some CPU.
func (s *hostFaults) hostFailedStart(failed *wire.Failure) bool {
	return !failed.Own || failed.Errno == unix.ETIMEDOUT && s.currentDelays().diskHeldUpSince(s.delays)
}

// forgetDiskDelaysOfStart is called with the ending of the sandbox's own program, whose timeout counts from its exec.
// Delays are noticed a second at a time, so a program that lived for less was held up only if it still waited for I/O.
func (s *hostFaults) forgetDiskDelaysOfStart(ended time.Time, last lastReading) {
	delayedSinceExec := slices.ContainsFunc(s.process.storage().Volumes(), func(v *scratch.Volume) bool {
		return v.DelayedUs.Load() > ended.Add(-last.lived).UnixMicro()
	})
	if delayedSinceExec && (last.lived >= slowDiskTime || last.threads.WaitingForIO > 0) {
		return
	}
	now, s := s.currentDelays(), s
	s.mu.Lock()
	defer s.mu.Unlock()
	s.delays.stalls, s.delays.overdue = now.stalls, now.overdue
}

func (s *hostFaults) currentDelays() (d delays) {
	p := s.process
	d.pauses, d.at = p.enclosure.awake.LongPauses(), p.enclosure.awake.Now()
	d.briefPauses, d.exhaustions = p.enclosure.awake.BriefPauses(), p.enclosure.Totals.Exhaustions()
	for _, v := range p.storage().Volumes() {
		d.stalls += v.Stalls.Load()
		d.overdue += time.Duration(v.Overdue.Load())
	}
	return d
}

func (s *hostFaults) delaysBeforeCommand() delays {
	d := s.currentDelays()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.traces.account.EndHolds(func() bool { return threads.MayBeHeld(s.process.slot.Cgroups) })
	faults := s.traces.account.HostFaults()
	d.stopped, d.upsets = faults.AllStops-s.ownStops, faults.Alarms+faults.LateFailures
	d.paused, d.lockSpins, d.alarms = s.paused, faults.LockSpins, faults.Alarms
	return d
}

func (p *process) logLoss(why error) {
	p.enclosure.logger.Warn("a sandbox is lost", "id", p.id, "because", why)
}

// lose kills the sandbox, which will have no result. Calls on it are told why.
func (p *process) lose(why error) {
	p.hostFaults.mu.Lock()
	defer p.hostFaults.mu.Unlock()
	p.hostFaults.loseLocked(why)
}

func (s *hostFaults) loseLocked(why error) {
	p := s.process
	if s.isSettled() {
		return
	}
	s.lost = sandbox.Lost("sandbox %s was lost: %v", p.id, why)
	s.traces.end()
	p.Kill()
	p.life.moveTo(stageSettled, s.lost)
}

// killForMemory ends a sandbox that holds too much outside its cgroup, as the kernel would have if it had counted that.
func (s *hostFaults) killForMemory(why error) {
	p := s.process
	if p.live.Err() != nil || s.heldTooMuch.Swap(true) { // what was counted may be its slot's next sandbox's
		return
	}
	p.enclosure.logger.Warn("a sandbox is out of memory", "id", p.id, "because", why)
	p.Kill()
}
