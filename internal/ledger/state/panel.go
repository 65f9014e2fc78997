package state

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/timing"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// This file is the ledger's part in the key protocol, which package claim describes.

// minTerm leaves a ballot time to reach the ledger, however short the retention. A term usually
// lasts from one expiry to the next.
const minTerm = 3 * time.Second

// Panel returns the cell's witnesses.
func (s *State) Panel() *nodev1.Panel { return s.head.Panel }

// nextEpoch closes the fast path until every seat of the new panel has settled.
func (s *State) nextEpoch(edit func(*nodev1.Panel)) {
	panel := s.head.Panel.CloneVT()
	if panel.Fast {
		s.head.SlowSinceMs = s.steadyMs()
	}
	panel.Epoch, panel.Fast, panel.Closing, panel.Share = panel.Epoch+1, false, false, s.share()
	for _, source := range panel.Sources {
		source.Written = max(source.Written, s.lastWritten(source))
	}
	edit(panel)
	s.head.Panel, s.head.EpochBeganMs = panel, s.steadyMs()
}

// lastWritten returns how far a witness has said that its log has got.
func (s *State) lastWritten(seat *nodev1.Seat) (written int64) {
	for _, inc := range s.incarnations {
		if inc.holds(seat) {
			written = max(written, inc.Last.GetWitnessWritten())
		}
	}
	return written
}

// nextTerm leaves the fast path as it is: creates need not even hear of it.
func (s *State) nextTerm() {
	if s.age(s.head.TermBeganMs) >= minTerm {
		s.head.Panel, s.head.TermBeganMs = s.head.Panel.CloneVT(), s.steadyMs()
		s.head.Panel.Term++
	}
}

func (s *State) reseat(r *ledgerv1.Reseat) {
	if r.Epoch == s.head.Panel.Epoch && len(r.Seats) > 0 {
		s.nextEpoch(func(p *nodev1.Panel) { p.Seats, p.Closing = r.Seats, r.Closing })
	}
}

// readdress keeps track of where a source's disk can be reached.
func (s *State) readdress(worker *nodev1.WorkerInfo) {
	for i, source := range s.head.Panel.Sources {
		if source.Name == worker.Name && source.Address != worker.Address {
			s.head.Panel = s.head.Panel.CloneVT()
			s.head.Panel.Sources[i].Address = worker.Address
		}
	}
}

// hearWitness acts on what a worker has just published of its witness.
func (s *State) hearWitness(inc *incarnation) {
	panel := s.head.Panel
	switch {
	case panel.Fast || !seated(panel.Seats, inc):
	case panel.Closing && s.allHandedOver():
		// Every key is in the log now, so the next witnesses have no map to copy.
		s.nextEpoch(func(p *nodev1.Panel) { p.Base, p.Seats, p.Sources, p.Rebuild = p.Epoch, nil, nil, false })
	case !panel.Closing && s.settledSeats() == len(panel.Seats):
		s.head.Panel = &nodev1.Panel{
			Cell: panel.Cell, Life: panel.Life, Epoch: panel.Epoch, Term: panel.Term, Seats: panel.Seats,
			Base: panel.Epoch, Sources: panel.Seats, Fast: true, Share: panel.Share,
		}
		s.forgetImported()
	}
}

// holds goes by the name too, which a certificate bears out. A boot is no secret: every worker is told the panel.
func (inc *incarnation) holds(seat *nodev1.Seat) bool {
	return inc.Worker.Boot == seat.Boot && inc.Worker.Name == seat.Name
}

func seated(seats []*nodev1.Seat, inc *incarnation) bool {
	return slices.ContainsFunc(seats, inc.holds)
}

// allHandedOver reports whether every witness of a closing panel has logged its map. One witness's word could drop every key.
func (s *State) allHandedOver() bool {
	for _, seat := range s.head.Panel.Seats {
		if inc := s.occupant(seat); inc == nil || inc.Last.HandedOverEpoch != s.head.Panel.Epoch {
			return false
		}
	}
	return true
}

func (s *State) settledSeats() (n int) {
	for _, seat := range s.head.Panel.Seats {
		if inc := s.occupant(seat); inc != nil && inc.Last.SettledEpoch == s.head.Panel.Epoch {
			n++
		}
	}
	return n
}

// occupant returns the latest live incarnation of a seat's process, if there is one.
func (s *State) occupant(seat *nodev1.Seat) *incarnation {
	for _, inc := range slices.Backward(s.live) {
		if inc.holds(seat) && !inc.Retired {
			return inc
		}
	}
	return nil
}

// missingMap reports whether the cell is waiting for a map that no witness has been able to find.
func (s *State) missingMap() bool {
	panel := s.head.Panel
	return !panel.Fast && len(panel.Sources) > 0 && s.settledSeats() == 0 && s.age(s.head.SlowSinceMs) > timing.QuietAfter
}

// KeysMissingFor is the age of the latest loss that an operator could accept, or less if the ledger has been down since.
func (s *State) KeysMissingFor() time.Duration {
	if s.missingMap() {
		return s.age(s.head.SlowSinceMs)
	}
	return s.age(s.head.Recovery.GetBeganMs())
}

// OldWitnessesMayVoteFor returns how much longer the witnesses of a missing map may go on deciding keys, if they
// are only cut off. They decide only when all of them agree, so one that has restarted ends that.
func (s *State) OldWitnessesMayVoteFor() time.Duration {
	if !s.missingMap() {
		return 0
	}
	for _, old := range s.incarnations {
		if seated(s.head.Panel.Sources, old) && slices.ContainsFunc(s.live, old.restartedAs) {
			return 0
		}
	}
	return max(0, deafWitnessGrace-s.age(s.head.SlowSinceMs))
}

// restartedAs goes by the address too. A worker of the same name elsewhere may replace one that is only cut off.
func (inc *incarnation) restartedAs(later *incarnation) bool {
	was, is := inc.Worker, later.Worker
	return is.Incarnation > was.Incarnation && is.Boot != was.Boot && is.Name == was.Name && is.Address == was.Address
}

// AbandonBase returns the command that gives up on a missing map. It returns nil if none is missing, or if its witnesses
// may still be adding to it.
func (s *State) AbandonBase() *ledgerv1.Command {
	if !s.missingMap() || s.OldWitnessesMayVoteFor() > 0 {
		return nil
	}
	return &ledgerv1.Command{AbandonBase: s.head.Panel.Base}
}

func (s *State) abandonBase(base uint32) {
	if s.AbandonBase() != nil && s.head.Panel.Base == base {
		s.nextEpoch(func(p *nodev1.Panel) { p.Base, p.Sources, p.Rebuild = p.Epoch, nil, true })
	}
}

// current reports whether the witnesses must still hold a request's candidates. A vote from before
// they had all settled may have been overlaid since, with a winner that has then been forgotten.
// One from two terms ago may have expired and been dropped.
func (s *State) current(req *nodev1.DecideRequest) bool {
	return req.Life == s.Life() && !s.AwaitsFirstPanel() &&
		req.Epoch == s.head.Panel.Epoch && req.Fast == s.head.Panel.Fast && req.Term+1 >= s.head.Panel.Term
}

func (s *State) decide(req *nodev1.DecideRequest) {
	if !s.current(req) {
		return
	}
	for _, b := range req.Candidates {
		if key := sandbox.KeyFrom(b.Key); b.Id != nil && s.logged[key] == nil && !s.hasLeft(key) {
			b.Imported = false // no claimant may have a winner forgotten
			s.logged[key] = b
		}
	}
}

// Decided answers a request that has been applied, or that only reads.
func (s *State) Decided(req *nodev1.DecideRequest) *nodev1.DecideResponse {
	resp := &nodev1.DecideResponse{Panel: s.head.Panel}
	if !s.current(req) {
		return resp
	}
	for _, b := range req.Candidates {
		winner := s.logged[sandbox.KeyFrom(b.Key)]
		if winner == nil {
			winner = &nodev1.Binding{}
		}
		resp.Winners = append(resp.Winners, winner)
	}
	return resp
}

// Logged returns every logged winner, in no order.
func (s *State) Logged() []*nodev1.Binding { return slices.Collect(maps.Values(s.logged)) }

func (s *State) sortedLogged() []*nodev1.Binding {
	logged := s.Logged()
	slices.SortFunc(logged, func(a, b *nodev1.Binding) int { return bytes.Compare(a.Key, b.Key) })
	return logged
}

// forget waits while witnesses are settling. One of them may have read a winner that it is yet to
// lay over its map, where it would contradict the key's next winner.
func (s *State) forget(expired []*nodev1.Binding) {
	if panel := s.head.Panel; !panel.Fast && len(panel.Seats) > 0 {
		return
	}
	for _, b := range expired {
		if key := sandbox.KeyFrom(b.Key); sandbox.IDOf(s.logged[key].GetId()) == sandbox.IDOf(b.Id) {
			delete(s.logged, key)
		}
	}
}
