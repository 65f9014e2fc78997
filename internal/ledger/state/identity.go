package state

import (
	"cmp"

	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A cell ID names a cell for ever, through every repair. The store, the ledger and each worker's directory all keep it, so
// that none of them is taken for another cell's.

// Founding returns the command that gives the state its cell ID. Only the first to be logged counts.
func (s *State) Founding(cellID string, rebuilt bool, generation, random uint64) *ledgerv1.Command {
	return &ledgerv1.Command{Founding: &ledgerv1.Founding{
		CellId: cellID, Life: random | 1, Generation: generation, Rebuilt: rebuilt, Retain: s.flags(),
	}}
}

func (s *State) found(f *ledgerv1.Founding) {
	if s.Life() != 0 || f.Life == 0 {
		return
	}
	s.head.CellId, s.head.Secret, s.head.AwaitsMap = f.CellId, f.Secret, f.AwaitsMap
	s.retain(f.Retain)
	s.beginLife(f.Life, f.Generation)
	if f.Rebuilt {
		s.beginRecovery()
	}
}

// CellID is empty until the cell is founded.
func (s *State) CellID() string { return s.head.CellId }

// IsStranger reports whether a worker's directory is another cell's.
func (s *State) IsStranger(req *nodev1.JoinRequest) bool {
	return req.CellId != "" && req.CellId != s.CellID()
}

// HasHadWorkers reports whether this log has ever given out an incarnation.
func (s *State) HasHadWorkers() bool { return s.head.NextIncarnation != s.head.FirstIncarnation }

// Owners counts the workers that are remembered. Those that share a certificate count once, since they can take any names.
func (s *State) Owners() int {
	owners := map[string]bool{}
	for _, inc := range s.incarnations {
		if !inc.Tombstone {
			owners[cmp.Or(inc.Certificate, inc.Worker.GetName())] = true
		}
	}
	return len(owners)
}

// mayBeOfAnEarlierCell reports whether an incarnation that this log never gave out may still have keys that are within their
// retention. If the ledger's disks and the store are both missing, witnesses that are running ask it about those.
func (s *State) mayBeOfAnEarlierCell(incarnation uint32) bool {
	neverGiven := incarnation < s.head.FirstIncarnation || incarnation >= s.head.NextIncarnation
	return neverGiven && s.age(0) < s.Retention()
}

// FollowsALoss reports whether an operator has accepted that this log lacks some of the cell's history.
func (s *State) FollowsALoss() bool { return s.head.Recovery != nil }
