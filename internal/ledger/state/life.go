package state

import (
	"github.com/swarmbox/swarmbox/internal/timing"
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
	// lastLifeEndsWithin is how long the last life's sandboxes take to be fenced. By then its witnesses have
	// heard of this one too, if they can, and the keys that they decided have been published.
	lastLifeEndsWithin = timing.FenceWithin
)

func (s *State) beginLife(life, generation uint64) {
	h := s.head
	switch {
	case h.Folder == 0:
		h.Folder, h.FirstIncarnation = life, uint32(life>>seqBits)+1
		h.NextIncarnation = h.FirstIncarnation
	case generation > h.Generation || h.RolledBack:
		h.NextIncarnation += skippedIncarnations + uint32(life>>seqBits)%skippedIncarnations
		s.outwaitLastLife()
	default:
		return
	}
	h.FollowedLife, h.RolledBack = s.Life(), false
	h.Generation, h.LifeFirstIncarnation = generation, h.NextIncarnation
	// Keys whose home is here may have sandboxes in other cells, so the map starts from what is published.
	h.Panel = &nodev1.Panel{Cell: uint32(s.cfg.Cell), Life: life, Epoch: 1, Base: 1, Rebuild: true}
	h.EpochBeganMs, h.SlowSinceMs = s.steadyMs(), s.steadyMs()
	clear(s.logged)
}

func (s *State) outwaitLastLife() {
	s.head.SeatFromMs = s.steadyMs() + lastLifeEndsWithin.Milliseconds()
}

// noticeLastLife tells a cell that was rebuilt from one that is new, by a worker that has joined before.
func (s *State) noticeLastLife(req *nodev1.JoinRequest) {
	if req.Previous != 0 && s.incarnations[req.Previous] == nil && s.head.SeatFromMs == 0 && s.awaitsFirstPanel() {
		s.outwaitLastLife()
	}
}

// awaitsFirstPanel reports whether no witness has been seated in this life. No key is decided until one is.
func (s *State) awaitsFirstPanel() bool { return s.head.Panel.Epoch == 1 }

// Life names the cell's present life, and is zero before it is founded.
func (s *State) Life() uint64 { return s.head.Panel.Life }

// Generation is that of the log when the present life began.
func (s *State) Generation() uint64 { return s.head.Generation }

// Folder is in the name of each segment that this log can commit. An accepted loss leaves it as it is.
func (s *State) Folder() uint64 { return s.head.Folder }

// firstSeq is random for each incarnation, so that no ID is given twice even after a rollback that nobody can show.
func (s *State) firstSeq(inc *incarnation) uint64 {
	return (s.Life() + inc.JoinNonce>>(64-seqBits)) % (1 << seqBits)
}
