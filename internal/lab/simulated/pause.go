package simulated

import (
	"context"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A paused sandbox's script stands still. Unlike a real sleep, which goes by the host's clock, a simulated one lasts longer for it.

// pauses are one sandbox's, and are guarded by the enclosure's mu.
type pauses struct {
	spells  []spell
	changed chan struct{} // closed at the next pause or resume; made when first needed
}

// A spell has no end while it goes on.
type spell struct{ from, to time.Time }

func (s spell) lengthAt(t time.Time) time.Duration {
	if !s.to.IsZero() && s.to.Before(t) {
		t = s.to
	}
	return max(0, t.Sub(s.from))
}

func (p *pauses) isPaused() bool { return len(p.spells) > 0 && p.spells[len(p.spells)-1].to.IsZero() }

func (p *pauses) total(until time.Time) (sum time.Duration) {
	for _, s := range p.spells {
		sum += s.lengthAt(until)
	}
	return sum
}

func (p *pauses) longest(from, until time.Time) (longest time.Duration) {
	for _, s := range p.spells {
		if !s.from.Before(from) {
			longest = max(longest, s.lengthAt(until))
		}
	}
	return longest
}

func (p *pauses) announce() {
	if p.changed != nil {
		close(p.changed)
		p.changed = nil
	}
}

// ageAt is how long the sandbox has run for.
func (p *process) ageAt(t time.Time) time.Duration { return t.Sub(p.started) - p.pauses.total(t) }

func (p *process) ranSince(from time.Time) (ran time.Duration, paused bool, changed <-chan struct{}) {
	p.enclosure.mu.Lock()
	defer p.enclosure.mu.Unlock()
	if p.pauses.changed == nil {
		p.pauses.changed = make(chan struct{})
	}
	return p.ageAt(time.Now()) - p.ageAt(from), p.pauses.isPaused(), p.pauses.changed
}

func (p *process) usageSince(from time.Time) *apiv1.Usage {
	p.enclosure.mu.Lock()
	defer p.enclosure.mu.Unlock()
	used := usage()
	used.FrozenS = p.pauses.longest(from, time.Now()).Seconds()
	return used
}

func (p *process) Pause(context.Context) error {
	return p.whileAlive(func() error {
		now := time.Now()
		if p.reason == apiv1.Reason_killed || !now.Before(p.ends) {
			return runtime.ErrEnded
		}
		p.pauses.spells = append(p.pauses.spells, spell{from: now})
		p.pauses.announce()
		p.ends = p.ends.Add(sandbox.MaxPause)
		p.timer.Reset(time.Until(p.ends))
		return nil
	})
}

func (p *process) Resume() {
	_ = p.whileAlive(func() error { // one that has ended needs nothing
		p.pauses.spells[len(p.pauses.spells)-1].to = time.Now()
		p.pauses.announce()
		if p.reason != apiv1.Reason_killed {
			p.planEnd(p.timeout)
			p.timer.Reset(time.Until(p.ends))
		}
		return nil
	})
}

func (p *process) whileRunning(f func() error) error {
	return p.whileAlive(func() error {
		if p.pauses.isPaused() {
			return sandbox.ErrPaused
		}
		return f()
	})
}
