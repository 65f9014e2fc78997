package linux

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/meter"
)

// suspension is what a sandbox has for being frozen, by a snapshot or a pause.
type suspension struct {
	process *process

	// gate is held while it is being frozen or thawed, and throughout a snapshot. Whatever adds a process or a timeout holds it for reading.
	gate    sync.RWMutex
	freezer cgroup.Freezer
	pause   atomic.Pointer[pause] // changed with the gate held
	pastNs  atomic.Int64          // the length of all the stops that are over
	// haltedUntil ends with the sandbox. It is nil unless its pause is to be for good.
	haltedUntil atomic.Pointer[context.Context]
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
	if live := s.haltedUntil.Load(); live != nil {
		<-(*live).Done()
		return context.Cause(*live)
	}
	return sandbox.ErrPaused
}

func (s *suspension) leave() { s.gate.RUnlock() }

// pausedFor is the length of the pause that is going on, or 0.
func (s *suspension) pausedFor() time.Duration {
	if pause := s.pause.Load(); pause != nil {
		return time.Since(pause.Began)
	}
	return 0
}

// runningTime is a clock that stands still while the worker is stopped, or has the sandbox frozen.
func (s *suspension) runningTime() time.Duration {
	return s.process.enclosure.awake.Now() - s.pausedFor() - time.Duration(s.pastNs.Load())
}

// beginStop puts every timeout out of reach, however long the worker may be stopped itself. It needs the gate.
func (s *suspension) beginStop(isPause bool) meter.Stop {
	p := s.process
	s.freezer.Group = p.slot.Cgroups
	begun := p.stalls.StopClocks()
	p.hostFaults.beginOwnFreeze(isPause)
	return begun
}

// endStop thaws the sandbox, and leaves each timeout later by the length of the stop. It needs the gate.
func (s *suspension) endStop(begun meter.Stop, stoppedAny bool) {
	p := s.process
	p.hostFaults.noteInterruptedCalls()
	if err := s.freezer.Thaw(); err != nil {
		p.lose(fmt.Errorf("it could not be thawed: %w", err))
	}
	p.hostFaults.endOwnFreeze(stoppedAny)
	length := p.stalls.StartClocks(begun)

	p.timing.Lock()
	defer p.timing.Unlock()
	p.deadlineUs += length.Microseconds()
	s.pastNs.Add(int64(length))
	s.pause.Store(nil)
}

// whileFrozen calls do while none of the sandbox's processes can run, and then, if that has succeeded and none has run, beforeThaw.
// ctx must end with the sandbox.
func (s *suspension) whileFrozen(ctx context.Context, do func() error, beforeThaw func()) error {
	s.gate.Lock()
	defer s.gate.Unlock()
	if s.process.live.Err() != nil { // and its slot may be another's
		return context.Cause(s.process.live)
	}
	f, stoppedAny := &s.freezer, true
	if s.pause.Load() == nil {
		stop := s.beginStop(false)
		defer func() { s.endStop(stop, stoppedAny) }()
	}
	still, err := f.Freeze(ctx, cgroup.FreezeWithin)
	if err != nil {
		return err
	}
	stoppedAny = len(still.PIDs) > 0
	err = do()
	if err = cmp.Or(f.Check(still), err); err == nil {
		beforeThaw()
	}
	return err
}

// leaveSlot is called once the sandbox has no processes. It waits for a thaw, since the slot's next sandbox must not be frozen.
func (t *teardown) leaveSlot() {
	p := t.process
	p.suspension.gate.Lock()
	p.suspension.endPauseLocked()
	p.suspension.freezer.Close()
	p.suspension.gate.Unlock()
	if !p.suspension.keepsFiles {
		p.storage().Close(p.hostFaults.loss() == nil)
	}
}
