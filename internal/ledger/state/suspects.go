package state

import (
	"slices"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A sandbox reads lost before the store has a note of that, since a verdict cannot wait for the store. If the ledger's disks are lost
// meanwhile and the sandbox's result comes late, a new life would call it exited. But an incarnation is a suspect for seconds before its
// verdict. So witnesses keep the suspects whose ends are not noted, and a new life gives no status for such a late result.
// Nor does it until another witness has come back to say that it knows of no suspicion. The result is in its feed all the same.

// maxSuspects bounds a witness's list, and a new life takes maxSuspectLists that differ wholly.
const maxSuspects, maxSuspectLists = 4096, 8

// SuspectsFor returns the suspects that a worker is to keep, latest first. Only witnesses keep any.
func (s *State) SuspectsFor(number uint32) (suspects []uint32) {
	inc := s.incarnations[number]
	if inc == nil || !slices.ContainsFunc(s.head.Panel.Seats, func(seat *nodev1.Seat) bool { return seat.Boot == inc.Worker.Boot }) {
		return nil
	}
	s.numbers.Reverse(func(number uint32) bool {
		if inc := s.incarnations[number]; s.wasSuspect(inc) && !inc.EndNoted {
			suspects = append(suspects, number)
		}
		return len(suspects) < maxSuspects
	})
	return suspects
}

// hearSuspects takes the list of a worker that has just joined a new life.
func (s *State) hearSuspects(req *nodev1.JoinRequest) {
	r, suspects := s.head.Recovery, req.Suspects
	if req.HasMap && len(r.WitnessesHeard) < 2 && !slices.Contains(r.WitnessesHeard, req.Worker.Name) {
		r.WitnessesHeard = append(r.WitnessesHeard, req.Worker.Name)
	}
	for _, number := range suspects[:min(len(suspects), maxSuspects)] {
		ofThisLife := number >= s.head.LifeFirstIncarnation && number < s.head.NextIncarnation
		if i, known := slices.BinarySearch(r.Suspects, number); !known && !ofThisLife && len(r.Suspects) < maxSuspects*maxSuspectLists {
			r.Suspects = slices.Insert(r.Suspects, i, number)
		}
	}
}

func (s *State) wasSuspect(inc *incarnation) bool {
	_, named := slices.BinarySearch(s.head.Recovery.GetSuspects(), inc.number())
	return inc.Suspect || named
}

// mayHaveReadLost reports whether only a late result says that an earlier life's sandbox exited, and that life may have given it up.
func (s *State) mayHaveReadLost(inc *incarnation, r *record) bool {
	if !inc.Earlier || r.state() != apiv1.State_exited || inc.Exited.Has(r.seq) || r.segment <= s.head.SegmentsDropped {
		return false
	}
	late := s.head.Segments[r.segment-s.head.SegmentsDropped-1].Name.GetFolder() == s.head.Folder
	witnessesMayCome := s.AwaitsFirstPanel() && s.lastLifeMayRun()
	// A worker that is suspected is the one that does not hear of it.
	othersWouldKnow := slices.ContainsFunc(s.head.Recovery.WitnessesHeard, func(name string) bool { return name != inc.Worker.Name })
	return late && (s.wasSuspect(inc) || witnessesMayCome || !othersWouldKnow)
}
