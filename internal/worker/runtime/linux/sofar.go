package linux

import (
	"context"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A freeze between two commands is in neither's exit, and can still break a server that the first left running. So a
// sandbox's details have the freezes of all the spells in which it had processes.

// busySpells are guarded by the mutex of hostFaults.
type busySpells struct {
	began    *delays // the latest spell; nil for the first, which begins with the sandbox
	isEmpty  bool    // so that spell is over
	commands int     // which may have yet to enter its cgroups

	longestStop, longestWorkerPause time.Duration
}

// beginCommand and endCommand bracket each command.
func (s *hostFaults) beginCommand(before delays) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.countSpellLocked()
	if s.spells.commands++; s.spells.isEmpty {
		s.spells.began, s.spells.isEmpty = &before, false
	}
}

func (s *hostFaults) endCommand() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.spells.commands--
	s.countSpellLocked()
}

func (s *hostFaults) hasPrograms() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.countSpellLocked()
	return !s.spells.isEmpty
}

// countSpellLocked notes the freezes of the latest spell, and ends it if no process is left.
func (s *hostFaults) countSpellLocked() {
	p := s.process
	spells, began := &s.spells, s.delays
	if spells.began != nil {
		began = *spells.began
	} else if p.idle {
		spells.isEmpty = true
	}
	if spells.isEmpty || s.isSettled() {
		return
	}
	spells.longestStop = max(spells.longestStop, s.freezesLocked(began, 0).Longest(apiv1.Reason_completed))
	spells.longestWorkerPause = max(spells.longestWorkerPause, p.enclosure.awake.LongestPauseAfter(began.pauses))
	if c := p.slot.Cgroups; p.idle && spells.commands == 0 && c != nil {
		members, err := c.Members()
		spells.isEmpty = err == nil && len(members) == 0
	}
}

// SoFar implements runtime.Metered.
func (p *process) SoFar(ctx context.Context) (*apiv1.Usage, uint32, error) {
	s := &p.hostFaults
	s.mu.Lock()
	p.hostFaults.examineLocked()
	p.hostFaults.countSpellLocked()
	frozen, workerPause, kills, lost := s.spells.longestStop, s.spells.longestWorkerPause, s.memoryKills, s.lost
	s.mu.Unlock()
	if p.enclosure.lean && !p.idle { // the worker may not have been watching for pauses
		workerPause = sandbox.MaxPause
	}
	if lost == nil && workerPause > frozen { // only a helper can tell whether the whole host stood still
		if err := p.probe.awaitInitUntil(ctx); err != nil {
			return nil, 0, err
		}
		frozen = max(frozen, min(workerPause, time.Duration(p.probe.hostFrozenMs.Load())*time.Millisecond))
	}
	return &apiv1.Usage{
		FrozenS: frozen.Round(time.Millisecond).Seconds(), StalledS: p.stalls.Since(nil).Seconds(), Starved: p.stalls.Starved(p.timeout),
	}, uint32(kills), lost
}
