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
func (p *process) beginCommand(before delays) {
	s := &p.hostFaults
	s.mu.Lock()
	defer s.mu.Unlock()
	p.countSpellLocked()
	if s.spells.commands++; s.spells.isEmpty {
		s.spells.began, s.spells.isEmpty = &before, false
	}
}

func (p *process) endCommand() {
	p.hostFaults.mu.Lock()
	defer p.hostFaults.mu.Unlock()
	p.hostFaults.spells.commands--
	p.countSpellLocked()
}

func (p *process) hasPrograms() bool {
	p.hostFaults.mu.Lock()
	defer p.hostFaults.mu.Unlock()
	p.countSpellLocked()
	return !p.hostFaults.spells.isEmpty
}

// countSpellLocked notes the freezes of the latest spell, and ends it if no process is left.
func (p *process) countSpellLocked() {
	spells, began := &p.hostFaults.spells, p.hostFaults.delays
	if spells.began != nil {
		began = *spells.began
	} else if p.idle {
		spells.isEmpty = true
	}
	if spells.isEmpty || p.hostFaults.settled {
		return
	}
	var sofar apiv1.Result
	p.noteFreezesLocked(&sofar, began)
	spells.longestStop = max(spells.longestStop, sandbox.Seconds(sofar.Usage.FrozenS))
	spells.longestWorkerPause = max(spells.longestWorkerPause, p.enclosure.awake.longestPauseAfter(began.pauses))
	if c := p.slot.cgroups; p.idle && spells.commands == 0 && c != nil {
		members, err := c.members()
		spells.isEmpty = err == nil && len(members) == 0
	}
}

// SoFar implements runtime.Metered.
func (p *process) SoFar(ctx context.Context) (*apiv1.Usage, uint32, error) {
	s := &p.hostFaults
	s.mu.Lock()
	p.examineLocked()
	p.countSpellLocked()
	frozen, workerPause, kills, lost := s.spells.longestStop, s.spells.longestWorkerPause, s.memoryKills, s.lost
	s.mu.Unlock()
	if lost == nil && workerPause > frozen { // only a helper can tell whether the whole host stood still
		if err := p.awaitInitUntil(ctx); err != nil {
			return nil, 0, err
		}
		frozen = max(frozen, min(workerPause, time.Duration(p.probe.hostFrozenMs.Load())*time.Millisecond))
	}
	return &apiv1.Usage{
		FrozenS: frozen.Round(time.Millisecond).Seconds(), StalledS: p.stalls.since(nil).Seconds(), Starved: p.stalls.starved(p.timeout),
	}, uint32(kills), lost
}
