package linux

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A host can fail a sandbox without ending it: it kills one of its processes, refuses it a new one, or
// drops what it wrote. The program then goes on to a wrong answer, with any exit code. So before a result,
// a command's exit or a file is passed on, the worker looks for such failures, and if there was one the sandbox is lost.

// A hostFaults is what the worker has found out about one sandbox's host.
type hostFaults struct {
	refusedForks int64       // the enclosure's count at the start
	delays       delays      // likewise
	heldTooMuch  atomic.Bool // the guard has killed it
	sentPackets  atomic.Bool // by the time that something in it failed

	mu            sync.Mutex // held while looking, so that the slot cannot pass to another sandbox meanwhile
	settled       bool       // there is nothing more to find out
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
	p.examineLocked()
	return s.memoryKills, s.lost
}

// vouchForCommand is vouch for a command that has ended.
func (p *process) vouchForCommand(result *apiv1.Result, before delays) (memoryKills int64, lost error) {
	s := &p.hostFaults
	s.mu.Lock()
	defer s.mu.Unlock()
	p.examineLocked()
	p.doubtLocked(result, before)
	return s.memoryKills, s.lost
}

// settle returns the sandbox's last result, or nil if it is lost.
func (p *process) settle(result *apiv1.Result) *apiv1.Result {
	s := &p.hostFaults
	s.mu.Lock()
	defer s.mu.Unlock()
	p.examineLocked()
	if p.idle {
		p.noteFreezesLocked(result, s.delays)
	} else {
		p.doubtLocked(result, s.delays)
	}
	s.settled = true
	s.traces.end()
	p.end(runtime.ErrEnded)
	if s.lost != nil {
		p.slot.spoil()
		return nil
	}
	if s.memoryKills > 0 {
		p.slot.spoil()
		result.Reason = blameMemory(result.Reason, result.ExitCode)
	}
	result.Reason = s.blameGuard(result.Reason)
	return result
}

func (p *process) examineLocked() {
	s := &p.hostFaults
	if s.settled {
		return
	}
	kills, err := p.slot.ownMemoryKills(p.enclosure.oomLog)
	s.memoryKills = kills + s.traces.account.Kills()
	if err == nil {
		err = s.traces.check()
	}
	if err == nil {
		err = p.storage().checkDisk()
	}
	if err == nil {
		err = p.slot.checkForks(p.maxProcesses)
	}
	if err == nil {
		err = p.enclosure.changes.check(&p.root)
	}
	if err == nil && p.enclosure.forks.anySince(s.refusedForks) {
		err = errHostRefusedFork
	}
	if err != nil {
		err = p.blameExcessLocked(err)
		p.logLoss(err)
		p.loseLocked(err)
	}
}

// delays count the times that the host has kept a sandbox waiting for long.
type delays struct {
	pauses      int64         // of the worker, through which all its traffic passes
	briefPauses time.Duration // likewise
	stalls      int64         // of its disks
	overdue     time.Duration // of their requests
	exhaustions exhaustions   // of the host's totals
	at          time.Duration // on the awake clock
	stopped     time.Duration // by a program of the host; it is 0 at the sandbox's start
	paused      time.Duration // by its user; likewise
	upsets      int64         // its own alarms and late failures, which a delay may cause; likewise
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
func (p *process) hostFailedStart(failed *failure) bool {
	return !failed.own || failed.errno == unix.ETIMEDOUT && p.delays().diskHeldUpSince(p.hostFaults.delays)
}

// forgetDiskDelaysOfStart is called with the ending of the sandbox's own program, whose timeout counts from its exec.
// Delays are noticed a second at a time, so a program that lived for less was held up only if it still waited for I/O.
func (p *process) forgetDiskDelaysOfStart(ended time.Time, last lastReading) {
	delayedSinceExec := slices.ContainsFunc(p.storage().volumes(), func(v *volume) bool {
		return v.delayedUs.Load() > ended.Add(-last.lived).UnixMicro()
	})
	if delayedSinceExec && (last.lived >= slowDiskTime || last.threads.waitingForIO > 0) {
		return
	}
	now, s := p.delays(), &p.hostFaults
	s.mu.Lock()
	defer s.mu.Unlock()
	s.delays.stalls, s.delays.overdue = now.stalls, now.overdue
}

func (p *process) delays() (d delays) {
	d.pauses, d.at = p.enclosure.awake.longPauses(), p.enclosure.awake.now()
	d.briefPauses, d.exhaustions = p.enclosure.awake.briefPauses(), p.enclosure.totals.exhaustions()
	for _, v := range p.storage().volumes() {
		d.stalls += v.stalls.Load()
		d.overdue += time.Duration(v.overdue.Load())
	}
	return d
}

func (p *process) delaysBeforeCommand() delays {
	d := p.delays()
	p.hostFaults.mu.Lock()
	defer p.hostFaults.mu.Unlock()
	faults := p.hostFaults.traces.account.HostFaults()
	d.stopped, d.upsets = faults.AllStops-p.hostFaults.ownStops, faults.Alarms+faults.LateFailures
	d.paused = p.hostFaults.paused
	return d
}

// mayHaveFailedLocked reports whether a program that ended by itself shows any sign that a timer of its own has fired.
// A test runner can exit with 0 though it has given up on a test, and so can a script whose runner has failed.
func (p *process) mayHaveFailedLocked(result *apiv1.Result, before delays) bool {
	faults := p.hostFaults.traces.hostFaults()
	return result.Reason == apiv1.Reason_completed && (result.ExitCode != 0 || faults.Alarms+faults.LateFailures > before.upsets)
}

// doubtLocked loses a sandbox whose program or command has failed, if a shortage, or a delay that counted against its timeout, may be why.
func (p *process) doubtLocked(result *apiv1.Result, before delays) {
	stopsCounted := p.noteFreezesLocked(result, before)
	if result.Usage.Starved && p.mayHaveFailedLocked(result, before) {
		result.Unscorable = cmp.Or(sandbox.WhyUnscorable(result), sandbox.Starved)
	}
	var why error
	switch {
	case p.hostFaults.settled:
	case result.ExitCode != 0 && result.Reason != apiv1.Reason_killed && p.enclosure.totals.exhaustedSince(before.exhaustions, p.hostFaults.sentPackets.Load()):
		why = errors.New("its host ran out of open files, or of memory for TCP")
	case result.Reason == apiv1.Reason_timeout:
		why = p.excuse(stopsCounted, before)
	}
	if why != nil {
		p.logLoss(why)
		p.loseLocked(why)
	}
}

// excuse returns the delay that may be why something has run out of time, or nil.
func (p *process) excuse(stopsCounted bool, before delays) error {
	switch {
	case stopsCounted:
		return errors.New("a program of its host stopped one of its processes")
	case p.delays().diskHeldUpSince(before):
		return errors.New("its host's disk stalled, or was too slow")
	}
	return nil
}

// wouldScoreTimeout reports whether a command that timed out now would be blamed for that.
func (p *process) wouldScoreTimeout(before delays) bool {
	p.hostFaults.mu.Lock()
	defer p.hostFaults.mu.Unlock()
	var sofar apiv1.Result
	return p.excuse(p.noteFreezesLocked(&sofar, before), before) == nil && sandbox.Scorable(sofar.Usage)
}

func (p *process) logLoss(why error) {
	p.enclosure.logger.Warn("a sandbox is lost", "id", p.id, "because", why)
}

// lose kills the sandbox, which will have no result. Calls on it are told why.
func (p *process) lose(why error) {
	p.hostFaults.mu.Lock()
	defer p.hostFaults.mu.Unlock()
	p.loseLocked(why)
}

func (p *process) loseLocked(why error) {
	s := &p.hostFaults
	if s.settled {
		return
	}
	s.settled, s.lost = true, sandbox.Lost("sandbox %s was lost: %v", p.id, why)
	s.traces.end()
	p.Kill()
	p.end(s.lost)
}

// killForMemory ends a sandbox that holds too much outside its cgroup, as the kernel would have if it had counted that.
func (p *process) killForMemory(why error) {
	if p.live.Err() != nil || p.hostFaults.heldTooMuch.Swap(true) { // what was counted may be its slot's next sandbox's
		return
	}
	p.enclosure.logger.Warn("a sandbox is out of memory", "id", p.id, "because", why)
	p.Kill()
}

func (s *hostFaults) blameGuard(reason apiv1.Reason) apiv1.Reason {
	if reason == apiv1.Reason_killed && s.heldTooMuch.Load() {
		return apiv1.Reason_out_of_memory
	}
	return reason
}
