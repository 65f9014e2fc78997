package linux

import (
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/verdict"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A program's own timers run on while it is frozen, so its outcome says for how long it was. See journal/frozen-hosts.md.

// freezesLocked gathers those since before. ofHost is the longest of the whole host, which a helper reads from the holder's clock.
func (s *hostFaults) freezesLocked(before delays, ofHost time.Duration) verdict.Freezes {
	p := s.process
	s.countOwnFreezeLocked()
	s, clock := s, &p.enclosure.awake
	faults := s.traces.hostFaults()
	f := verdict.Freezes{
		Host: ofHost, LongestStop: faults.LongestStop, AllStops: faults.AllStops - s.ownStops - before.stopped,
		Held:        s.paused - before.paused, // pauses can follow each other at once
		Interrupted: s.interruptedAt > before.at, InterruptionWasFatal: s.hasLostAProcessLocked(),
	}
	for _, hold := range s.holds {
		if hold.at > before.at {
			f.Held = max(f.Held, hold.length)
		}
	}
	if p.wayOut.touched.Load() || p.needsWorker.Load() {
		f.WorkerPause, f.BriefWorkerPauses = clock.LongestPauseAfter(before.pauses), clock.BriefPauses()-before.briefPauses
		f.Lived = clock.Now() - before.at
	}
	return f
}

// waitForWorker is the pause of the worker that a command's output or input waited for, or its call for a broker.
// That call comes by way of the init, and after a pause may still be unread.
func (s *hostFaults) waitForWorker(before delays, hostFrozen, streamsWaited time.Duration) time.Duration {
	p := s.process
	pause := p.enclosure.awake.LongestPauseAfter(before.pauses)
	if pause <= max(hostFrozen, streamsWaited) {
		return min(pause, streamsWaited)
	}
	if p.probe.awaitInit(); p.needsWorker.Load() {
		return pause
	}
	return streamsWaited
}

// A hold is a freeze by the worker, or a long wait of one of a sandbox's connections for something that the host is short of.
type hold struct {
	length time.Duration
	at     time.Duration // when it was last seen, on the awake clock
}

func (s *hostFaults) noteHold(length time.Duration) {
	if length > sandbox.MaxFrozen {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.addHoldLocked(length)
	}
}

// An ownFreeze is one by the worker that is going on. An outcome can come during it, or the instant that it ends.
type ownFreeze struct {
	began   time.Time
	counted time.Duration // the traced stops when it was last counted
	length  time.Duration // by then
	isPause bool
}

func (s *hostFaults) beginOwnFreeze(isPause bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.countSpellLocked()
	s.ownFreeze = &ownFreeze{began: time.Now(), counted: s.traces.hostFaults().AllStops, isPause: isPause}
}

// endOwnFreeze is called after the thaw.
func (s *hostFaults) endOwnFreeze(stoppedAny bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if stoppedAny {
		s.countOwnFreezeLocked()
	}
	s.ownFreeze = nil
}

// countOwnFreezeLocked notes its length so far, and how much of it the tracer has taken for the host's.
func (s *hostFaults) countOwnFreezeLocked() {
	freeze := s.ownFreeze
	if freeze == nil {
		return
	}
	traced := max(s.traces.hostFaults().AllStops, freeze.counted)
	s.ownStops += traced - freeze.counted
	freeze.counted = traced
	length := time.Since(freeze.began).Truncate(time.Millisecond) + time.Millisecond
	if freeze.isPause {
		s.paused += length - freeze.length
	}
	freeze.length = length
	s.addHoldLocked(length)
}

// freezesSince is the usage of a command that has no ending of its own, as when its sandbox has ended under it.
func (s *hostFaults) freezesSince(before delays, ofHost time.Duration) *apiv1.Usage {
	s.mu.Lock()
	defer s.mu.Unlock()
	return &apiv1.Usage{FrozenS: s.freezesLocked(before, ofHost).Longest(apiv1.Reason_completed).Seconds()}
}

// addHoldLocked forgets the holds that can no longer be any outcome's longest.
func (s *hostFaults) addHoldLocked(length time.Duration) {
	longer := slices.DeleteFunc(s.holds, func(earlier hold) bool { return earlier.length <= length })
	s.holds = append(longer, hold{length, s.process.enclosure.awake.Now()})
}
