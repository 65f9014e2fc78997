package linux

import (
	"context"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/meter"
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
	meter.Stop
	endChores func() // and waits for them
	swapped   bool   // read after that
}

func (p *process) Pause(ctx context.Context) error {
	if p.slot.Cgroups == nil {
		return errCannotPause
	}
	// An init answers once the sandbox's own program has begun. Until then it would not stop that program's clock.
	if err := p.probe.awaitInitUntil(ctx); err != nil {
		return err
	}
	return p.suspension.tryFreezing(ctx, pauseTries, func(ctx context.Context, try int) error { return p.suspension.tryPause(ctx, cgroup.FreezeWithin<<try) })
}

func (s *suspension) tryPause(ctx context.Context, patience time.Duration) error {
	p := s.process
	s.gate.Lock()
	defer s.gate.Unlock()
	if p.live.Err() != nil { // and its slot may be another's
		return context.Cause(p.live)
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if s.pause.Load() != nil { // by a Halt, or before one
		return nil
	}
	pause := &pause{Stop: s.beginStop(true)}
	if _, err := s.freezer.Freeze(ctx, patience); err != nil {
		s.endStop(pause.Stop, true)
		return err
	}
	var chores sync.WaitGroup
	lasting, end := context.WithCancel(p.live)
	pause.endChores = func() { end(); chores.Wait() }
	chores.Go(func() { pause.swapped = cgroup.SwapOut(lasting, p.slot.Cgroups) })
	if p.visits.Load() > 0 {
		go s.freezeStrays(lasting)
	}
	p.stalls.SetPaused(true)
	s.pause.Store(pause)
	return nil
}

// freezeStrays stops a command that was so slow to enter the sandbox's cgroups that it counted as started first.
func (s *suspension) freezeStrays(lasting context.Context) {
	for wait := firstStrayLook; wait < lastStrayLook && ctxtime.Sleep(lasting, wait); wait *= 2 {
		s.gate.Lock()
		if lasting.Err() == nil {
			_, _ = s.freezer.Freeze(lasting, cgroup.FreezeWithin) // one that cannot stop yet does as soon as it can
		}
		s.gate.Unlock()
	}
}

func (p *process) Resume() {
	p.suspension.gate.Lock()
	defer p.suspension.gate.Unlock()
	if p.suspension.haltedUntil.Load() == nil {
		p.suspension.endPauseLocked()
	}
}

func (s *suspension) endPauseLocked() {
	p := s.process
	pause := s.pause.Load()
	if pause == nil {
		return
	}
	if pause.endChores(); pause.swapped {
		cgroup.SwapIn(p.live, p.slot.Cgroups)
	}
	s.endStop(pause.Stop, true)
	p.stalls.SetPaused(false)
}
