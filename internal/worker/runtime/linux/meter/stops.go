package meter

import (
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
)

// A Stop is one spell in which a sandbox's timeouts stand still, so that it can be frozen. It counts in frozen_s.
type Stop struct {
	Began    time.Time
	timeouts []*Timeout
}

func (s Stop) extend(by time.Duration) {
	for _, t := range s.timeouts {
		_ = t.helper.Order(wire.OrderExtend, by.Microseconds()) // its program may have ended
	}
}

// StopClocks puts every timeout out of reach, however long the worker may be stopped itself.
func (m *Meter) StopClocks() Stop {
	m.mu.Lock()
	s := Stop{time.Now(), slices.Clone(m.timeouts)}
	m.mu.Unlock()
	s.extend(sandbox.MaxPause)
	return s
}

// StartClocks leaves each timeout later by the length of the stop, which it returns.
func (m *Meter) StartClocks(s Stop) time.Duration {
	length := time.Since(s.Began)
	m.mu.Lock()
	for _, t := range s.timeouts {
		t.began = t.began.Add(length)
	}
	m.mu.Unlock()
	s.extend(length - sandbox.MaxPause)
	return length
}

// SetPaused keeps a meter from looking at timeouts whose clocks stand still. It would take the resume for a long stall.
func (m *Meter) SetPaused(paused bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.Parking.unpark()
	now := time.Now()
	if paused {
		m.stalled = m.total(now)
	}
	m.paused, m.lookedAt, m.rate, m.uncounted = paused, now, 0, 0
	if !paused && m.cgroups != nil && m.timer != nil {
		m.rate = float64(min(m.holds, 1))
		m.timer.Reset(minLookGap)
		m.due = now.Add(minLookGap)
	}
}
