package state

import (
	"slices"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// An earlier life's witnesses go on deciding keys for a while if they are cut off. A new life waits that out, unless they have
// all joined it. Notes say who they were. Those may be behind, so workers say it too. But a worker may lie, so its
// report can only add to those who are waited for.

// lastLifeMayDecide reports whether an earlier life's witnesses may still be deciding keys, or have decided some that are
// not yet published.
func (s *State) lastLifeMayDecide() bool {
	r := s.head.Recovery
	if r == nil || !s.AwaitsFirstPanel() || s.age(r.BeganMs) >= deafWitnessGrace {
		return false
	}
	return !r.WitnessesBack || s.age(r.WitnessesBackMs) < lastLifeEndsWithin
}

// followLastWitnesses notes when the last witnesses have all published in this life, and so have stopped voting in theirs.
func (s *State) followLastWitnesses() {
	r := s.head.Recovery
	back := r.NotesRead && s.lastWitnessesAre(func(inc *incarnation) bool { return inc.Last.Number > 0 })
	if back && !r.WitnessesBack {
		r.WitnessesBackMs = s.steadyMs()
	}
	r.WitnessesBack = back
}

// hasLastMaps reports whether the first witnesses can copy the keys from each of the last ones.
func (s *State) hasLastMaps() bool {
	return s.head.Panel.Inherits() && s.head.Recovery.NotesRead && s.lastWitnessesAre((*incarnation).GetHasEarlierMap)
}

// lastWitnessesAre reports whether each of them has a live incarnation that is back. It also needs a report from one of the
// noted witnesses, which would know of a later panel than the notes do.
func (s *State) lastWitnessesAre(back func(*incarnation) bool) bool {
	noted := s.head.Recovery.NotedPanels
	awaited := map[string]bool{}
	await := func(panel *nodev1.Panel) {
		for _, seat := range slices.Concat(panel.GetSeats(), panel.GetSources()) {
			awaited[seat.GetName()] = true
		}
	}
	for _, panel := range noted {
		await(panel)
	}
	var reporters []*incarnation
	for _, inc := range s.incarnations {
		if inc.LastPanel != nil && !inc.Earlier {
			reporters = append(reporters, inc)
		}
	}
	if !slices.ContainsFunc(reporters, func(inc *incarnation) bool { return awaited[inc.Worker.Name] }) {
		return false
	}
	for _, inc := range reporters {
		if !slices.ContainsFunc(noted, func(panel *nodev1.Panel) bool { return covers(panel, inc.LastPanel) }) {
			await(inc.LastPanel)
		}
	}
	for _, inc := range s.live {
		if back(inc) {
			delete(awaited, inc.Worker.Name)
		}
	}
	return len(awaited) == 0
}

// covers reports whether a panel is of the same life as another, and at least as recent.
func covers(panel, other *nodev1.Panel) bool {
	return panel.GetLife() == other.GetLife() && panel.GetEpoch() >= other.GetEpoch() && panel.GetBase() >= other.GetBase()
}

// panelToNote returns nil if nobody is seated.
func (s *State) panelToNote() *nodev1.Panel {
	p := s.head.Panel
	if len(p.Seats) == 0 {
		return nil
	}
	return &nodev1.Panel{Life: p.Life, Epoch: p.Epoch, Base: p.Base, Seats: p.Seats, Sources: p.Sources}
}

func (s *State) owesPanel() bool {
	return len(s.head.Panel.Seats) > 0 && !covers(s.head.NotedPanel, s.head.Panel)
}

// readPanel keeps the latest panel of each earlier life.
func (s *State) readPanel(panel *nodev1.Panel) {
	r := s.head.Recovery
	if panel == nil || slices.ContainsFunc(r.NotedPanels, func(known *nodev1.Panel) bool { return covers(known, panel) }) {
		return
	}
	r.NotedPanels = slices.DeleteFunc(r.NotedPanels, func(known *nodev1.Panel) bool { return covers(panel, known) })
	r.NotedPanels = append(r.NotedPanels, panel)
}
