package state

import (
	"math"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A ledger that goes on from a very old disk has sandboxes as live whose results have long expired. It finds no result for them, but
// must not tell their feeds that they are lost. Notes are kept as long as feeds are. So a sandbox that notes call expired enters
// its feed as a loss only if notes have that loss too. Notes also say which incarnations have been forgotten, since that of no
// note at all would prove nothing: the store may still be being restored.

// noteForgotten adds to an incarnation's note the numbers around it that this life has given out and forgotten.
func (s *State) noteForgotten(inc *incarnation, note *nodev1.Notes_Incarnation) {
	note.Shipped = inc.Shipped
	number, first, end := inc.number(), s.head.LifeFirstIncarnation, s.head.NextIncarnation
	if number < first || number >= end {
		return
	}
	s.numbers.Descend(number-1, func(before uint32) bool {
		first = max(first, before+1)
		return false
	})
	s.numbers.Ascend(number+1, func(after uint32) bool {
		end = min(end, after)
		return false
	})
	note.ForgottenBefore, note.ForgottenAfter = number-first, end-number-1
}

func (s *State) readForgotten(inc *incarnation, note *nodev1.Notes_Incarnation) {
	inc.Shipped = inc.Shipped || note.Shipped
	s.numbers.Ascend(note.Number-min(note.Number, note.ForgottenBefore), func(number uint32) bool {
		if uint64(number) > uint64(note.Number)+uint64(note.ForgottenAfter) {
			return false
		}
		if forgotten := s.incarnations[number]; forgotten != inc && forgotten.Earlier {
			forgotten.EndNoted, forgotten.Shipped = true, true
			s.readExpiries(forgotten, &nodev1.Notes_Incarnation{ExpiredBelow: math.MaxUint64})
		}
		return true
	})
}

// withholds reports whether a loss is kept out of its feed, until a note of it is read.
func (s *State) withholds(inc *incarnation, r *record) bool {
	if !s.head.Upgraded || !inc.Earlier || !r.expired || inc.LossesRead.Has(r.seq) {
		return false
	}
	inc.Withheld, r.guessed = inc.Withheld.With(r.seq), false
	inc.UnnotedLosses.Remove(r.seq) // or the next life would believe it
	if r.state() == apiv1.State_lost {
		s.head.Counts.Lost--
		s.runsByNumber[r.run].Counts.Lost--
	}
	return true
}

// lossIsNoted is called for each loss in an earlier life's notes.
func (s *State) lossIsNoted(inc *incarnation, r *record) {
	if !s.head.Upgraded || inc.Tombstone {
		return
	}
	inc.LossesRead = inc.LossesRead.With(r.seq)
	if !inc.Withheld.Has(r.seq) {
		return
	}
	inc.Withheld.Remove(r.seq)
	if r.state() != apiv1.State_lost {
		s.appendFeed(inc.number(), r, itemResultLost)
		return
	}
	s.head.Counts.Lost++
	s.runsByNumber[r.run].Counts.Lost++
	s.appendFeed(inc.number(), r, itemLost)
}
