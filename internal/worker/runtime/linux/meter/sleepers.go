package meter

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/pulse"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/tracing"
)

// A sandbox whose threads are all asleep can neither be stalled nor take memory. So a look that finds it so parks it: nothing
// looks at it again until the kernel reports a wake-up, its deadline is near, or a call reaches it. A thread that waits
// for a CPU, a disk or its image is not asleep. See journal/sleepers.md.

const (
	// A sandbox is unparked so long before its deadline, which the usual looks then settle.
	unparkBefore = 2 * UsualLookGap
	// After longSleep, a sandbox's looks begin again as a new one's do. After less, a program that polls would never have them far apart.
	longSleep = 5 * time.Second
	// negligibleRate is a rate of stalls that need not be projected. Most starts have some.
	negligibleRate = 0.02
	// helpersCPU is more than its helpers use in a sandbox's cgroups while it is parked.
	helpersCPU = 10 * time.Millisecond
)

// Parking decides when its meter may stop looking, and is guarded by that.
type Parking struct {
	meter    *Meter
	wakeups  *tracing.Wakeups // nil if it is never parked
	key      tracing.Key
	sleep    *tracing.Sleep // nil unless it is parked
	isParked atomic.Bool    // for the guard
	// isRestless says that its last sleep saved no look. It is not parked again until a look finds that it has used no CPU.
	isRestless bool
	awakeSince time.Time // the end of its last long sleep
}

func (s *Parking) IsParked() bool { return s.isParked.Load() }

// park follows a look at now. It returns when the next is due, or zero if the sandbox stays awake.
func (s *Parking) park(now time.Time) (due time.Time) {
	m := s.meter
	if s.wakeups == nil || s.isRestless || !s.isAtRest(now) || !m.sandbox.MayPark(m.used) {
		return time.Time{}
	}
	left := s.timeLeft(now)
	if left < 2*unparkBefore {
		return time.Time{}
	}
	sleep, err := s.wakeups.Await(s.key, s.noteWakeup)
	if err != nil {
		return time.Time{}
	}
	if !s.hasSleptSinceLook() {
		sleep.End()
		return time.Time{}
	}
	s.sleep, m.rate = sleep, 0
	s.isParked.Store(true)
	m.sandbox.NoteParked(true)
	return now.Add(left - unparkBefore)
}

// isAtRest reports whether the look at now found no thread runnable or waiting in the kernel, and left nothing to count.
func (s *Parking) isAtRest(now time.Time) bool {
	m := s.meter
	return m.lookedAt.Equal(now) && m.unexplained.slept && m.rate < negligibleRate && m.uncounted == 0 && m.holds == 0 &&
		now.Sub(m.throttledAt) >= throttleShowsWithin && m.disk.isIdle() && !m.root.wasInIt && (m.image == nil || !m.image.wasInIt)
}

// hasSleptSinceLook is asked once wake-ups are being reported, and so leaves no gap.
func (s *Parking) hasSleptSinceLook() bool {
	m := s.meter
	for tid := range m.threads {
		// A thread that is about to sleep already shows as asleep, and may then go on with no wake-up. This is 0 until it has left its CPU's queue.
		if waitsIn, err := kernel.ReadStart(fmt.Sprint("/proc/", tid, "/wchan")); err != nil || waitsIn == "0" {
			return false
		}
	}
	used, err := m.cgroups.CPUUsed()
	return err == nil && used == m.used
}

// timeLeft is until the first deadline, with or without the extensions that were given ahead of need.
func (s *Parking) timeLeft(now time.Time) time.Duration {
	m := s.meter
	left := m.image.longestGap()
	for _, t := range m.timeouts {
		left = min(left, min(t.extended, t.stall(m, now))-t.overrun(now))
	}
	return left
}

func (s *Parking) noteWakeup() {
	s.meter.mu.Lock()
	defer s.meter.mu.Unlock()
	s.unparkIfWoken()
}

func (s *Parking) unparkIfWoken() {
	if sleep := s.sleep; sleep != nil && !sleep.WokeAt().IsZero() {
		s.unpark()
	}
}

// ExpectVisit is for a process that will enter the sandbox with no wake-up.
func (s *Parking) ExpectVisit() {
	s.meter.mu.Lock()
	defer s.meter.mu.Unlock()
	s.unpark()
}

// unpark leaves the meter as if a look had found the sandbox asleep just before it woke.
func (s *Parking) unpark() {
	m := s.meter
	if s.sleep == nil {
		return
	}
	now := time.Now()
	from, parkedAt := s.sleep.End(), m.lookedAt
	woke := !from.IsZero()
	if !woke {
		from = now
		if used, err := m.cgroups.CPUUsed(); err != nil || used-m.used > helpersCPU { // the report was lost
			from = parkedAt
		}
	}
	if from.Before(parkedAt) {
		from = parkedAt
	}
	s.sleep, m.lookedAt = nil, from
	s.isParked.Store(false)
	m.sandbox.NoteParked(false)
	for _, t := range m.timeouts {
		t.noteStall(t.stall(m, from), from)
	}
	s.skipSleep(from, now)
	if woke { // and it may get no CPU before its next look
		m.unexplained.slept, m.wasAsleep = false, false
	}
	if from.Sub(parkedAt) >= longSleep {
		s.awakeSince = from
	}

	// A short sleep brings its next look no sooner than if it had never been parked.
	gap := m.nextGap(from)
	s.isRestless = woke && from.Sub(parkedAt) < gap
	m.due = from.Add(m.onBeat(from, min(gap, max(UsualLookGap, gap-from.Sub(parkedAt)))))
	m.timer.Reset(time.Until(m.due))
	if m.due.Sub(from) > UsualLookGap+pulse.Beat {
		m.beginCount()
	}
}

// skipSleep moves the readings of what the host shares on to a wake-up. If the worker has heard late of that it keeps
// older ones, which can only overstate a stall.
func (s *Parking) skipSleep(wokeAt, now time.Time) {
	m := s.meter
	if now.Sub(wokeAt) > negligibleStall {
		if latest := m.host.latest.Load(); latest.at.Before(wokeAt) {
			m.sample = latest
		}
		return
	}
	m.sample, m.root = m.host.Sample(staleSample), newRootWait(m.root.device)
	m.disk.stall()
	if m.image != nil {
		m.image.seen, _ = m.image.clock.Waited()
	}
}
