package meter

import "time"

// A TestHooks puts the meter of a real sandbox in states that the runtime's tests could not wait for. Nothing else uses it.
type TestHooks struct{ m *Meter }

func ForTests(m *Meter) TestHooks { return TestHooks{m} }

// BeLate keeps the meter from looking until the returned function is called.
func (h TestHooks) BeLate() (look func()) {
	h.m.mu.Lock()
	return h.m.mu.Unlock
}

// SpaceLooks leaves the meter like that of an old sandbox, whose last look found this rate of stalls.
func (h TestHooks) SpaceLooks(rate float64, sinceLast, untilNext time.Duration) {
	defer h.BeLate()()
	h.m.Parking.unpark()
	h.m.rate, h.m.lookedAt, h.m.due = rate, time.Now().Add(-sinceLast), time.Now().Add(untilNext)
	h.m.timer.Reset(untilNext)
}

// IsSeenAsleep reports whether the sandbox has been looked at, and had no stall by the last look.
func (h TestHooks) IsSeenAsleep() bool {
	defer h.BeLate()()
	return h.m.threads != nil && h.m.rate == 0 && !h.m.cgroups.HasThreadIn("R")
}

// IsCounted reports whether the kernel has begun to count its stalls.
func (h TestHooks) IsCounted() bool {
	defer h.BeLate()()
	return h.m.kernel.count != nil
}

// Starve marks whatever is running as starved.
func (h TestHooks) Starve() {
	defer h.BeLate()()
	for _, t := range h.m.timeouts {
		t.starved = true
	}
}

func (h TestHooks) AddStall(stall time.Duration) {
	defer h.BeLate()()
	h.m.stalled += stall
}

// MissNextWakeup and AddSleep are for a sandbox that is parked.
func (h TestHooks) MissNextWakeup() {
	defer h.BeLate()()
	h.m.Parking.sleep.End()
}

func (h TestHooks) AddSleep(d time.Duration) {
	defer h.BeLate()()
	t := h.m.timeouts[0]
	h.m.lookedAt, t.began, t.length = h.m.lookedAt.Add(-d), t.began.Add(-d), t.length+d
}

// LengthOf may be used only while the meter is late, or has forgotten the timeout.
func (TestHooks) LengthOf(t *Timeout) *time.Duration { return &t.length }
