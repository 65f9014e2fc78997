package state

import (
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A life is one unbroken history of a cell, and is named by a random number. One begins when the cell is
// founded or rebuilt, and when its log goes on after an accepted loss. What was given out in an earlier
// life may be unknown here, so a life shares no IDs, epochs or cursors with another.

const (
	// The low bits of a life's number go into each incarnation's first sequence number, and the rest begin the
	// incarnations' own numbers.
	seqBits = 34
	// A life that follows an accepted loss skips this many incarnations, and up to as many again. That is
	// far more than the lost entries can have held.
	skippedIncarnations = 1 << 22
)

func (s *State) beginLife(life, generation uint64) {
	h := s.head
	switch {
	case h.Folder == 0:
		h.Folder, h.FirstIncarnation = life, uint32(life>>seqBits)+1
		h.NextIncarnation = h.FirstIncarnation
	case generation > h.Generation || h.RolledBack:
		h.NextIncarnation += skippedIncarnations + uint32(life>>seqBits)%skippedIncarnations
		s.addMark()      // so that what this log has from before can expire by itself: see dropped.go
		h.FlagsHeard = 0 // the lost entries may have made a retention longer
		s.beginRecovery()
	default:
		return
	}
	h.LifeRank, h.RolledBack = s.nextLifeRank(), false
	h.Folder, h.Generation, h.LifeFirstIncarnation = life, generation, h.NextIncarnation
	// Keys whose home is here may have sandboxes in other cells, so the map starts from what is published.
	h.Panel = &nodev1.Panel{Cell: uint32(s.cfg.Cell), Life: life, Epoch: 1, Base: 1, Rebuild: true}
	h.EpochBeganMs, h.SlowSinceMs = s.steadyMs(), s.steadyMs()
	h.ImageStamp = 0 // an old disk's may have been swept
	clear(s.logged)
	s.sawLifeBegin = s.HasCaughtUp()
}

// SawLifeBegin reports whether the present life began while this replica was running, and so is not from an old disk.
func (s *State) SawLifeBegin() bool { return s.sawLifeBegin }

// AwaitsFirstPanel reports whether no witness has been seated in this life. No key is decided until one is.
func (s *State) AwaitsFirstPanel() bool { return s.head.Panel.Epoch == 1 }

// Life names the cell's present life, and is zero before it is founded.
func (s *State) Life() uint64 { return s.head.Panel.Life }

// Generation is that of the log when the present life began.
func (s *State) Generation() uint64 { return s.head.Generation }

// Folder is in the name of each segment that is written in the present life.
func (s *State) Folder() uint64 { return s.head.Folder }

// firstSeq is random for each incarnation, so that no ID is given twice even after a rollback that nobody can show.
func (s *State) firstSeq(inc *incarnation) uint64 {
	return (s.Life() + inc.JoinNonce>>(64-seqBits)) % (1 << seqBits)
}
