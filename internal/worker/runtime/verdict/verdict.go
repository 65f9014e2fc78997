// Package verdict decides whose doing a program's ending was. A backend reports how the program ended, the runtime gathers
// evidence of what its host did meanwhile, and Judge makes an outcome of the two. It does no I/O and reads no clock.
//
// When in doubt the outcome is unscorable, or the sandbox is lost. A program is never blamed for its host.
package verdict

import (
	"cmp"
	"errors"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// An Ending is how a program ended, as its backend saw it.
type Ending struct {
	Reason   apiv1.Reason
	ExitCode int32
	CPUTime  time.Duration
}

// An Outcome is what a program's caller is told.
type Outcome struct {
	Ending
	Frozen     time.Duration // the longest time for which the platform stopped it
	Unscorable string        // empty, sandbox.Frozen or sandbox.Starved
	// Lost is why the whole sandbox is to have no result, or nil. The other fields are still set, for a sandbox that has its result already.
	Lost error
}

// The values of Outcome.Lost.
var (
	ErrSwapped   = errors.New("it ran out of time while it waited for swap")
	ErrStalled   = errors.New("it ran out of time while it waited for a CPU or a disk that others had")
	ErrExhausted = errors.New("its host ran out of open files, or of memory for TCP")
	ErrStopped   = errors.New("a program of its host stopped one of its processes")
	ErrSpun      = errors.New("it spent its CPU time waiting for a lock that another sandbox had")
	ErrGuestDied = errors.New("its guest kernel has died, and its host may be why")
	ErrSlowDisk  = errors.New("its host's disk stalled, or was too slow")
)

// Judge takes the limits in this order: the timeout, CPU time, memory.
func Judge(ending Ending, e Evidence) Outcome {
	if e.Timeout.Passed(ending.Reason) && ending.Reason != apiv1.Reason_timeout {
		ending.Reason, ending.ExitCode = apiv1.Reason_timeout, runtime.KilledExitCode
	}
	o := Outcome{Ending: e.CPU.apply(ending)}
	if e.Subject == Command {
		ending = o.Ending
	}
	o.Lost = cmp.Or(e.lossOfTime(ending.Reason), e.lossToHost(o.Ending))
	o.Frozen = e.Freezes.Longest(o.Reason)
	o.Unscorable = e.whyUnscorable(o)
	o.Frozen = max(o.Frozen, e.Freezes.StreamsWaited.Round(time.Millisecond))
	o.Reason = e.Memory.Blame(o.Reason, o.ExitCode)
	switch {
	case e.Guest.Unreported && !e.ProgramsEndedGuest():
		o.Lost = cmp.Or(o.Lost, ErrGuestDied)
	case e.Guest.Unreported && o.Reason == apiv1.Reason_completed:
		o.Reason = apiv1.Reason_out_of_memory
	}
	return o
}

// ProgramsEndedGuest reports whether a guest's death is its programs' doing. A guest serves only them, so they answer for its crash,
// or one that knew of a bug could escape its score. But a guest has timers of its own, which a delay can fire.
func (e Evidence) ProgramsEndedGuest() bool {
	return e.Guest.MetOwnLimit || e.Guest.Crashed && !e.Starved && !e.HostExhausted && !e.DiskWasSlow && !e.Freezes.MayHaveFiredOthersTimer()
}

// Passed reports whether a program has run out of time. One that ends in its grace has, unless that only made up for stalls.
func (t Timeout) Passed(reason apiv1.Reason) bool {
	return reason == apiv1.Reason_timeout || reason == apiv1.Reason_completed && t.Overdue && !t.GraceWasOwed
}

// apply goes by the time that was used at the end, so the verdict does not depend on how soon the worker killed the program.
func (c CPUBudget) apply(ending Ending) Ending {
	if c.Limit == 0 {
		return ending
	}
	ending.CPUTime = max(ending.CPUTime, c.KilledAt)
	othersDoing := ending.Reason == apiv1.Reason_failed_to_start || ending.Reason == apiv1.Reason_killed && c.KilledAt == 0
	if ending.CPUTime > c.Limit && !othersDoing {
		ending.Reason, ending.ExitCode = apiv1.Reason_cpu_limit, runtime.KilledExitCode
	}
	return ending
}

// Blame returns the reason of a program under which something may have been killed for want of memory.
// If it went on to succeed all the same, it has completed.
func (m Memory) Blame(reason apiv1.Reason, exitCode int32) apiv1.Reason {
	if m.Kills > 0 && reason == apiv1.Reason_completed && exitCode != 0 || m.KilledByGuard && reason == apiv1.Reason_killed {
		return apiv1.Reason_out_of_memory
	}
	return reason
}

// lossOfTime returns the wait that has taken part of a timeout, and was not made up for.
func (e Evidence) lossOfTime(reason apiv1.Reason) error {
	switch {
	case reason != apiv1.Reason_timeout:
		return nil
	case e.Timeout.WaitedForSwap && e.Subject != IdleSandbox:
		return ErrSwapped
	case e.Timeout.CutShort:
		return ErrStalled
	}
	return nil
}

// lossToHost returns the shortage or the delay that may be why a program has failed.
func (e Evidence) lossToHost(ending Ending) error {
	switch {
	case e.Subject == IdleSandbox:
		return nil
	case e.HostExhausted && (ending.ExitCode != 0 || e.OutputIsVerdict) && ending.Reason != apiv1.Reason_killed:
		return ErrExhausted
	case ending.Reason == apiv1.Reason_cpu_limit && e.Spun > ending.CPUTime/10:
		return ErrSpun
	case ending.Reason != apiv1.Reason_timeout:
		return nil
	case e.Freezes.tookFromTimeout():
		return ErrStopped
	case e.DiskWasSlow:
		return ErrSlowDisk
	}
	return nil
}

// WouldScoreTimeout reports whether a program that timed out now would be blamed for that, as far as freezes and disks go.
func (e Evidence) WouldScoreTimeout() bool {
	return !e.Freezes.tookFromTimeout() && !e.DiskWasSlow && e.Freezes.Longest(apiv1.Reason_completed) <= sandbox.MaxFrozen
}

// whyUnscorable is for delays that timeouts leave out, but that a program's own timers count.
func (e Evidence) whyUnscorable(o Outcome) string {
	completed := o.Reason == apiv1.Reason_completed
	mayBeFailure := completed && (o.ExitCode != 0 || e.OutputIsVerdict)
	// A test runner can exit with 0 though it has given up on a test, and so can a script whose runner has failed.
	mayHaveFailed := mayBeFailure || completed && (e.GaveUp || e.Unseen)
	// A timer's kill has the same code, but is seen. A wait for I/O holds up only some threads, so a queue to those can grow.
	diedAtOwnLimit := e.Memory.Kills > 0 && o.ExitCode == runtime.KilledExitCode && !e.Alarmed && !e.Unseen ||
		e.Guest.Unreported && e.Guest.MetOwnLimit
	switch f := e.Freezes; {
	case f.mayHaveFiredTimer(o.Frozen) && mayHaveFailed, f.Interrupted && mayBeFailure, f.InterruptionWasFatal:
		return sandbox.Frozen
	case !e.Starved || !mayHaveFailed || e.Subject == IdleSandbox || diedAtOwnLimit && !e.Timeout.WaitedForIO:
		return ""
	case o.Frozen > sandbox.MaxFrozen:
		return sandbox.Frozen
	}
	return sandbox.Starved
}
