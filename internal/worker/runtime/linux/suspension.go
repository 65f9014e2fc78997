package linux

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// suspension is what a sandbox has for being frozen, by a snapshot or a pause.
type suspension struct {
	// gate is held while it is being frozen or thawed, and throughout a snapshot. Whatever adds a process or a timeout holds it for reading.
	gate    sync.RWMutex
	freezer freezer
	pause   atomic.Pointer[pause] // changed with the gate held
	pastNs  atomic.Int64          // the length of all the stops that are over
	// keepsFiles says that its scratch disk outlives it, until ReadLastFiles.
	keepsFiles bool
}

// admit waits for a snapshot, and refuses during a pause. If it succeeds, nothing freezes the sandbox until leave is called.
func (s *suspension) admit() error {
	if s.pause.Load() == nil {
		if s.gate.RLock(); s.pause.Load() == nil {
			return nil
		}
		s.gate.RUnlock()
	}
	return sandbox.ErrPaused
}

func (s *suspension) leave() { s.gate.RUnlock() }

// pausedFor is the length of the pause that is going on, or 0.
func (s *suspension) pausedFor() time.Duration {
	if pause := s.pause.Load(); pause != nil {
		return time.Since(pause.began)
	}
	return 0
}

// runningTime is a clock that stands still while the worker is stopped, or has the sandbox frozen.
func (p *process) runningTime() time.Duration {
	return p.enclosure.awake.now() - p.suspension.pausedFor() - time.Duration(p.suspension.pastNs.Load())
}

// A stop is one spell in which a sandbox's timeouts stand still, so that it can be frozen. It counts in frozen_s.
type stop struct {
	began    time.Time
	timeouts []*timeout
}

func (s stop) extend(by time.Duration) {
	for _, t := range s.timeouts {
		_ = t.helper.order(orderExtend, by.Microseconds()) // its program may have ended
	}
}

// beginStop puts every timeout out of reach, however long the worker may be stopped itself. It needs the gate.
func (p *process) beginStop(isPause bool) stop {
	p.suspension.freezer.cgroups = p.slot.cgroups
	p.stalls.mu.Lock()
	s := stop{time.Now(), slices.Clone(p.stalls.timeouts)}
	p.stalls.mu.Unlock()
	s.extend(sandbox.MaxPause)
	p.beginOwnFreeze(isPause)
	return s
}

// endStop thaws the sandbox, and leaves each timeout later by the length of the stop. It needs the gate.
func (p *process) endStop(s stop, stoppedAny bool) {
	p.noteInterruptedCalls()
	if err := p.suspension.freezer.thaw(); err != nil {
		p.lose(fmt.Errorf("it could not be thawed: %w", err))
	}
	p.endOwnFreeze(stoppedAny)
	length := time.Since(s.began)
	p.stalls.mu.Lock()
	for _, t := range s.timeouts {
		t.began = t.began.Add(length)
	}
	p.stalls.mu.Unlock()
	s.extend(length - sandbox.MaxPause)

	p.timing.Lock()
	defer p.timing.Unlock()
	p.deadlineUs += length.Microseconds()
	p.suspension.pastNs.Add(int64(length))
	p.suspension.pause.Store(nil)
}

// whileFrozen calls do while none of the sandbox's processes can run. ctx must end with the sandbox.
func (p *process) whileFrozen(ctx context.Context, do func() error) error {
	p.suspension.gate.Lock()
	defer p.suspension.gate.Unlock()
	if p.live.Err() != nil { // and its slot may be another's
		return context.Cause(p.live)
	}
	f, stoppedAny := &p.suspension.freezer, true
	if p.suspension.pause.Load() == nil {
		stop := p.beginStop(false)
		defer func() { p.endStop(stop, stoppedAny) }()
	}
	still, err := f.freeze(ctx, freezeWithin)
	if err != nil {
		return err
	}
	stoppedAny = len(still.pids) > 0
	err = do()
	return cmp.Or(f.check(still), err)
}

// leaveSlot is called once the sandbox has no processes. It waits for a thaw, since the slot's next sandbox must not be frozen.
func (p *process) leaveSlot() {
	p.suspension.gate.Lock()
	p.endPauseLocked()
	p.suspension.freezer.close()
	p.suspension.gate.Unlock()
	if !p.suspension.keepsFiles {
		p.storage().close(p.hostFaults.loss() == nil)
	}
}
