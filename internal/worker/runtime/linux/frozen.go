package linux

import (
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A program's own timers run on while it is frozen, so its outcome says for how long it was. See journal/frozen-hosts.md.

// noteFreezesLocked completes an outcome's frozen_s. Its helper has put in the longest freeze of the whole host, by the
// holder's clock. A program of the host can also stop a sandbox alone, and the worker can stop its network.
//
// It reports whether stops have taken from the timeout. They have unless the whole host was stopped, and so the holder's clock.
func (p *process) noteFreezesLocked(result *apiv1.Result, before delays) (stopsCounted bool) {
	if result.Usage == nil { // it failed to start
		result.Usage = &apiv1.Usage{}
	}
	p.countOwnFreezeLocked()
	faults, hostFroze := p.hostFaults.traces.hostFaults(), !sandbox.Scorable(result.Usage)
	stopped := faults.AllStops - p.hostFaults.ownStops - before.stopped
	stoppedAlone := stopped - sandbox.Seconds(result.Usage.FrozenS)
	age, held := p.enclosure.awake.now()-before.at, p.hostFaults.paused-before.paused // pauses can follow each other at once
	for _, hold := range p.hostFaults.holds {
		if hold.at > before.at {
			held = max(held, hold.length)
		}
	}
	longest := max(min(faults.LongestStop, stopped), held)
	if p.wayOut.touched.Load() || p.needsWorker.Load() {
		longest = max(longest, p.enclosure.awake.longestPauseAfter(before.pauses))
		if result.Reason == apiv1.Reason_timeout {
			longest = max(longest, p.briefPausesSince(before))
		}
	}
	if sandbox.FailedByItself(result) && stopped > age/10 { // its own timers add them up
		longest = max(longest, stopped)
	}
	result.Usage.FrozenS = max(result.Usage.FrozenS, longest.Round(time.Millisecond).Seconds())
	// These are measured, so they need no margin for ordinary scheduling. A user's own pauses and snapshots are routine, and so have a tenth.
	mayHaveFiredTimer := stopped > negligibleStall || held > max(negligibleStall, age/10)
	wasInterrupted := p.hostFaults.interruptedAt > before.at && sandbox.FailedByItself(result)
	if mayHaveFiredTimer && p.mayHaveFailedLocked(result, before) || wasInterrupted || p.hostFaults.hasLostAProcessLocked() {
		result.Unscorable = sandbox.Frozen
	}
	return stoppedAlone > awakeTick && !hostFroze
}

// briefPausesSince adds up the worker's, if they have taken a tenth of the time. A timeout counts them all.
func (p *process) briefPausesSince(before delays) time.Duration {
	clock := &p.enclosure.awake
	if sum := clock.briefPauses() - before.briefPauses; sum > (clock.now()-before.at)/10 {
		return sum
	}
	return 0
}

// noteWaitsForWorker completes a command's frozen_s with a pause of the worker, if its output or input waited for that, or its call
// for a broker. That call comes by way of the init, and after a pause may still be unread.
func (p *process) noteWaitsForWorker(usage *apiv1.Usage, before delays, streamsWaited time.Duration) {
	pause := p.enclosure.awake.longestPauseAfter(before.pauses).Round(time.Millisecond).Seconds()
	usage.FrozenS = max(usage.FrozenS, min(pause, streamsWaited.Round(time.Millisecond).Seconds()))
	if pause <= usage.FrozenS {
		return
	}
	if p.awaitInit(); p.needsWorker.Load() {
		usage.FrozenS = pause
	}
}

// A hold is a freeze by the worker, or a long wait of one of a sandbox's connections for something that the host is short of.
type hold struct {
	length time.Duration
	at     time.Duration // when it was last seen, on the awake clock
}

func (p *process) noteHold(length time.Duration) {
	if length > sandbox.MaxFrozen {
		p.hostFaults.mu.Lock()
		defer p.hostFaults.mu.Unlock()
		p.addHoldLocked(length)
	}
}

// An ownFreeze is one by the worker that is going on. An outcome can come during it, or the instant that it ends.
type ownFreeze struct {
	began   time.Time
	counted time.Duration // the traced stops when it was last counted
	length  time.Duration // by then
	isPause bool
}

func (p *process) beginOwnFreeze(isPause bool) {
	p.hostFaults.mu.Lock()
	defer p.hostFaults.mu.Unlock()
	p.countSpellLocked()
	p.hostFaults.ownFreeze = &ownFreeze{began: time.Now(), counted: p.hostFaults.traces.hostFaults().AllStops, isPause: isPause}
}

// endOwnFreeze is called after the thaw.
func (p *process) endOwnFreeze(stoppedAny bool) {
	p.hostFaults.mu.Lock()
	defer p.hostFaults.mu.Unlock()
	if stoppedAny {
		p.countOwnFreezeLocked()
	}
	p.hostFaults.ownFreeze = nil
}

// countOwnFreezeLocked notes its length so far, and how much of it the tracer has taken for the host's.
func (p *process) countOwnFreezeLocked() {
	freeze := p.hostFaults.ownFreeze
	if freeze == nil {
		return
	}
	traced := max(p.hostFaults.traces.hostFaults().AllStops, freeze.counted)
	p.hostFaults.ownStops += traced - freeze.counted
	freeze.counted = traced
	length := time.Since(freeze.began).Truncate(time.Millisecond) + time.Millisecond
	if freeze.isPause {
		p.hostFaults.paused += length - freeze.length
	}
	freeze.length = length
	p.addHoldLocked(length)
}

// freezesSince is the usage of a command that has no ending of its own, as when its sandbox has ended under it.
func (p *process) freezesSince(before delays, ofHost time.Duration) *apiv1.Usage {
	p.hostFaults.mu.Lock()
	defer p.hostFaults.mu.Unlock()
	outcome := apiv1.Result{Usage: &apiv1.Usage{FrozenS: ofHost.Round(time.Millisecond).Seconds()}}
	p.noteFreezesLocked(&outcome, before)
	return outcome.Usage
}

// addHoldLocked forgets the holds that can no longer be any outcome's longest.
func (p *process) addHoldLocked(length time.Duration) {
	longer := slices.DeleteFunc(p.hostFaults.holds, func(earlier hold) bool { return earlier.length <= length })
	p.hostFaults.holds = append(longer, hold{length, p.enclosure.awake.now()})
}
