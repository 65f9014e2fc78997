package linux

import (
	"context"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// A pause is a freeze that outlasts its call. See journal/pausing.md.

const (
	// Each of pauseTries is twice as patient as the last, since a sandbox with many threads and a small quota is slow to freeze.
	pauseTries = 4
	// A process that comes late is looked for after firstStrayLook, and then twice as long each time, for as long as a start may take.
	firstStrayLook, lastStrayLook = 16 * time.Millisecond, 30 * time.Second
)

var errCannotPause = sandbox.BadRequest("the sandbox's worker has no cgroups, so it cannot pause it")

type pause struct {
	stop
	endChores func() // and waits for them
	swapped   bool   // read after that
}

func (p *process) Pause(ctx context.Context) error {
	if p.slot.cgroups == nil {
		return errCannotPause
	}
	// An init answers once the sandbox's own program has begun. Until then it would not stop that program's clock.
	if err := p.awaitInitUntil(ctx); err != nil {
		return err
	}
	return p.tryFreezing(ctx, pauseTries, func(ctx context.Context, try int) error { return p.tryPause(ctx, freezeWithin<<try) })
}

func (p *process) tryPause(ctx context.Context, patience time.Duration) error {
	p.suspension.gate.Lock()
	defer p.suspension.gate.Unlock()
	if p.live.Err() != nil { // and its slot may be another's
		return context.Cause(p.live)
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	pause := &pause{stop: p.beginStop(true)}
	if _, err := p.suspension.freezer.freeze(ctx, patience); err != nil {
		p.endStop(pause.stop, true)
		return err
	}
	var chores sync.WaitGroup
	lasting, end := context.WithCancel(p.live)
	pause.endChores = func() { end(); chores.Wait() }
	chores.Go(func() { pause.swapped = swapOut(lasting, p.slot.cgroups) })
	if p.visits.Load() > 0 {
		go p.freezeStrays(lasting)
	}
	p.stalls.setPaused(true)
	p.suspension.pause.Store(pause)
	return nil
}

// freezeStrays stops a command that was so slow to enter the sandbox's cgroups that it counted as started first.
func (p *process) freezeStrays(lasting context.Context) {
	for wait := firstStrayLook; wait < lastStrayLook && ctxtime.Sleep(lasting, wait); wait *= 2 {
		p.suspension.gate.Lock()
		if lasting.Err() == nil {
			_, _ = p.suspension.freezer.freeze(lasting, freezeWithin) // one that cannot stop yet does as soon as it can
		}
		p.suspension.gate.Unlock()
	}
}

func (p *process) Resume() {
	p.suspension.gate.Lock()
	defer p.suspension.gate.Unlock()
	p.endPauseLocked()
}

func (p *process) endPauseLocked() {
	pause := p.suspension.pause.Load()
	if pause == nil {
		return
	}
	if pause.endChores(); pause.swapped {
		swapIn(p.live, p.slot.cgroups)
	}
	p.endStop(pause.stop, true)
	p.stalls.setPaused(false)
}

// setPaused keeps a meter from looking at timeouts whose clocks stand still. It would take the resume for a long stall.
func (m *stallMeter) setPaused(paused bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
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
