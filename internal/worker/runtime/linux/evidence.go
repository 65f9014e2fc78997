package linux

import (
	"cmp"
	"errors"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/meter"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/verdict"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// Package verdict judges each ending. This file gathers its evidence, and acts on its outcome.

// settle returns the sandbox's last result, or nil if it is lost.
func (s *hostFaults) settle(result *apiv1.Result, last lastReading) *apiv1.Result {
	p := s.process
	s.mu.Lock()
	defer s.mu.Unlock()
	s.examineLocked()
	e := s.evidenceLocked(s.delays, result.Usage)
	e.Timeout, e.CPU, e.Memory = last.timeout, p.cpuBudget.evidence(), s.memory(s.memoryKills)
	s.addGuestLocked(&e, last)
	if p.idle {
		e.Subject = verdict.IdleSandbox
	}
	s.judgeLocked(result, e)
	s.traces.end()
	p.life.moveTo(stageSettled, runtime.ErrEnded)
	if s.lost != nil || s.memoryKills > 0 {
		p.slot.Spoil()
	}
	if s.lost != nil {
		return nil
	}
	return result
}

// judge returns a command's exit, or why its sandbox is lost.
func (c *command) judge(result *apiv1.Result, last lastReading) (*apiv1.ExecEvent_Exit, error) {
	p, s := c.process, &c.process.hostFaults
	c.boundUsage(result.Usage)
	c.completeCPUTime(result)
	result.Usage.Starved = p.stalls.Starved(c.timeout)
	streamsWaited := p.hostFaults.waitForWorker(c.delaysBefore, frozenFor(result.Usage), last.waitedForWorker)
	defer s.forgetDeaths(c.visitorPid)
	s.mu.Lock()
	defer s.mu.Unlock()
	p.hostFaults.examineLocked()
	e := p.hostFaults.evidenceLocked(c.delaysBefore, result.Usage)
	e.Subject, e.Timeout, e.CPU, e.Freezes.StreamsWaited = verdict.Command, last.timeout, c.cpuBudget.evidence(), streamsWaited
	e.Memory = s.memory(*cmp.Or(c.killsAtExit.Load(), &s.memoryKills) - c.killsBefore)
	s.addGuestLocked(&e, last)
	if p.hostFaults.judgeLocked(result, e); s.lost != nil {
		return nil, s.lost
	}
	return &apiv1.ExecEvent_Exit{
		ExitCode: result.ExitCode, Reason: result.Reason, Usage: result.Usage, MemoryKills: uint32(s.memoryKills), Unscorable: result.Unscorable,
	}, nil
}

// wouldScoreTimeout reports whether a command that timed out now would be blamed for that.
func (s *hostFaults) wouldScoreTimeout(before delays) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.evidenceLocked(before, nil).WouldScoreTimeout()
}

// evidenceLocked is what the host has done since before, to a program that has this usage.
func (s *hostFaults) evidenceLocked(before delays, usage *apiv1.Usage) verdict.Evidence {
	freezes := s.freezesLocked(before, frozenFor(usage))
	return verdict.Evidence{
		OutputIsVerdict: before.outputIsVerdict,
		GaveUp:          s.traces.last.Alarms+s.traces.last.LateFailures > before.upsets, // as freezesLocked has read them
		Alarmed:         s.traces.last.Alarms > before.alarms,
		Unseen:          !s.process.backend.isOnHostKernel(),
		Starved:         usage.GetStarved(),
		HostExhausted:   s.process.enclosure.Totals.ExhaustedSince(before.exhaustions, s.sentPackets.Load()),
		DiskWasSlow:     s.currentDelays().diskHeldUpSince(before),
		Spun:            s.traces.last.LockSpins - before.lockSpins,
		Freezes:         freezes,
	}
}

// addGuestLocked also ends a sandbox whose programs have ended its guest, so that its other commands get the same verdict.
func (s *hostFaults) addGuestLocked(e *verdict.Evidence, last lastReading) {
	if !last.unreported {
		return
	}
	p, g := s.process, &e.Guest
	g.Unreported, g.MetOwnLimit = true, s.memoryKills > 0 || s.heldTooMuch.Load()
	if !g.MetOwnLimit && !s.isSettled() {
		g.MetOwnLimit, g.Crashed = p.slot.Cgroups.RefusedForks() > 0 || p.backend.ranOut(), p.backend.crashed()
	}
	if e.ProgramsEndedGuest() {
		s.killForMemory(p.backend.explain(errors.New("its programs have ended its guest kernel")))
	}
}

// timeoutEvidence is for a program that has just ended.
func timeoutEvidence(m *meter.Meter, t *meter.Timeout, ending *apiv1.Result, overdue time.Duration) verdict.Timeout {
	at, e := time.UnixMicro(ending.EndedUs), verdict.Timeout{Overdue: overdue > 0}
	e.GraceWasOwed = e.Overdue && m.WasOwed(t, at)
	e.WaitedForIO = ending.ExitCode != 0 && t.WaitedForIO(m)
	if e.Passed(ending.Reason) {
		e.WaitedForSwap, e.CutShort = m.WaitedForSwap(t), m.CutShort(t, at)
	}
	return e
}

func frozenFor(usage *apiv1.Usage) time.Duration {
	return sandbox.Seconds(usage.GetFrozenS()).Round(time.Millisecond)
}

func (s *hostFaults) memory(kills int64) verdict.Memory {
	return verdict.Memory{Kills: kills, KilledByGuard: s.heldTooMuch.Load()}
}

// judgeLocked completes a result, and loses the sandbox if that is the outcome.
func (s *hostFaults) judgeLocked(result *apiv1.Result, e verdict.Evidence) {
	o := verdict.Judge(verdict.Ending{Reason: result.Reason, ExitCode: result.ExitCode, CPUTime: sandbox.Seconds(result.Usage.CpuS)}, e)
	result.Reason, result.ExitCode, result.Unscorable = o.Reason, o.ExitCode, o.Unscorable
	result.Usage.CpuS, result.Usage.FrozenS = max(result.Usage.CpuS, o.CPUTime.Seconds()), o.Frozen.Seconds()
	mayHaveFailed := (o.ExitCode != 0 || e.OutputIsVerdict) && o.Reason != apiv1.Reason_killed && e.Subject != verdict.IdleSandbox
	if o.Lost == nil && mayHaveFailed && !s.isSettled() {
		o.Lost = s.process.root.CheckRemovals()
	}
	if o.Lost == nil || s.isSettled() {
		return
	}
	if errors.Is(o.Lost, verdict.ErrSwapped) {
		o.Lost = s.noteEvictionLocked(apiv1.Supply_memory)
	}
	s.process.logLoss(s.process.backend.explain(o.Lost))
	s.loseLocked(o.Lost)
}
