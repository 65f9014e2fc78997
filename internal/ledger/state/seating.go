package state

import (
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/timing"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// This file chooses witnesses. No choice here can give a key two sandboxes; a poor one costs time. Only the leader chooses, and
// it logs the seats themselves, so these rules can change without changing what an old log means.
//
// A newcomer must copy every key before it votes. So a witness keeps its seat through whatever a harmless cut explains, and the
// last one that has the keys keeps it until a newcomer has them too.

const (
	panelSeats = 3
	// settleWithin is how long a seat may hold up the fast path once another has settled, unless it is making progress.
	settleWithin = 30 * time.Second
	// catchUpWithin is how long it may do so at most, since the ledger has only its word for the progress.
	catchUpWithin = 10 * time.Minute
	// goneAfter is the silence that costs a witness its seat, and stalledAfter the stall.
	goneAfter, stalledAfter = timing.Lease, timing.HarmlessCut
	// calmFor is how long a candidate must have gone without a stall to be better than a witness that has one.
	calmFor = 30 * time.Second
	// returnGrace is how long after it has joined again a witness can take its seat back from a newcomer that has yet to settle.
	returnGrace = timing.QuietAfter
	// settlingGrace is how long a new panel keeps even a quiet seat.
	settlingGrace = 5 * time.Second
	// deafWitnessGrace is longer than a witness goes on voting once it cannot hear its ledger.
	deafWitnessGrace = 90 * time.Second
	// In this time every worker that can be heard has published.
	hearAllWithin = timing.QuietAfter / 2
)

// panelChore returns the next change to the panel, if it needs one.
func (s *State) panelChore(now time.Time, random uint64) *ledgerv1.Command {
	if now.Sub(s.appliedAt) > timing.LogPause {
		return nil // nobody has been heard, so there is nothing to choose by
	}
	if s.lastLifeMayDecide() {
		return nil
	}
	panel := s.head.Panel
	chosen, closing := s.choose(false, random), false
	if len(chosen) == 0 {
		chosen, closing = s.choose(true, random), true
	}

	reseat := &ledgerv1.Reseat{Epoch: panel.Epoch, Closing: closing}
	changed := closing != panel.Closing || len(chosen) != len(panel.Seats)
	for _, inc := range chosen {
		reseat.Seats = append(reseat.Seats, &nodev1.Seat{Name: inc.Worker.Name, Address: inc.Worker.Address, Boot: inc.Worker.Boot})
		changed = changed || !seated(panel.Seats, inc)
	}
	switch {
	case len(chosen) == 0 || closing && len(panel.Seats) == 0 && !s.AwaitsFirstPanel():
		return nil
	case changed:
		return &ledgerv1.Command{Reseat: reseat}
	case s.age(s.head.SlowSinceMs) > s.Retention()+deafWitnessGrace && s.age(s.head.EpochBeganMs) > settleWithin:
		// Any key of a missing map that must still be kept has been published by now.
		return s.AbandonBase()
	}
	return nil
}

// choose picks a panel from the workers that are draining, or from those that are not. It keeps
// the present witnesses where it can, since a newcomer has a map to copy.
func (s *State) choose(draining bool, random uint64) []*incarnation {
	// If witnesses go quiet one after another, the cause is likely load, and copying maps adds to it.
	settling := !s.head.Panel.Fast && s.age(s.head.EpochBeganMs) < settlingGrace
	// If all the workers were silent, they were cut off from the ledger, and a new panel could not even settle.
	shared := s.allSilent() || s.appliedAt.Sub(s.heardAgainAt) < hearAllWithin
	var chosen, others []*incarnation
	for _, seat := range s.head.Panel.Seats {
		if inc := s.occupant(seat); inc != nil && inc.Last.Draining == draining && (!s.gone(inc) || settling || shared) {
			chosen = append(chosen, inc)
		}
	}
	for i := range s.live {
		inc := s.live[(uint64(i)+random>>1)%uint64(len(s.live))]
		if s.heard(inc) && inc.Last.Draining == draining && !seated(s.head.Panel.Seats, inc) {
			others = append(others, inc)
		}
	}

	for _, inc := range others {
		if s.hasKeys(inc) && s.healthy(inc) && s.appliedAt.Sub(inc.joinedAt) < returnGrace {
			chosen = s.inPlaceOfNewcomer(chosen, inc)
		}
	}
	if len(chosen) == panelSeats {
		chosen = s.improve(chosen, others)
	}
	for len(chosen) < panelSeats {
		best := s.best(others, chosen)
		if best == nil {
			break
		}
		chosen = append(chosen, best)
	}
	return s.keepVoter(chosen)
}

func (s *State) heard(inc *incarnation) bool {
	return inc.Renewed > 0 && !inc.Retired && s.appliedAt.Sub(inc.renewedAt) < timing.QuietAfter && s.heardSinceCatchUp(inc)
}

// gone reports whether a witness has been silent for too long, or is quiet and another process has its address.
func (s *State) gone(inc *incarnation) bool {
	return s.quiet(inc) && (s.appliedAt.Sub(inc.renewedAt) > goneAfter || slices.ContainsFunc(s.live, inc.restartedAs))
}

// hasKeys reports whether a worker can vote with no copy.
func (s *State) hasKeys(inc *incarnation) bool {
	panel := s.head.Panel
	return seated(panel.Sources, inc) || seated(panel.Seats, inc) && inc.Last.SettledEpoch >= max(panel.Base, 1)
}

// keepVoter adds a worker that has the keys, if some are chosen and none of them has. It may be draining, stalled or silent.
func (s *State) keepVoter(chosen []*incarnation) []*incarnation {
	canVote := func(inc *incarnation) bool { return s.hasKeys(inc) && !inc.Last.DiskFailing }
	isHeardVoter := func(inc *incarnation) bool { return canVote(inc) && s.heard(inc) }
	if len(chosen) == 0 || slices.ContainsFunc(chosen, canVote) {
		return chosen
	}
	var voters []*incarnation // those that are seated come first, so that the choice is steady
	for _, seat := range s.head.Panel.Seats {
		if inc := s.occupant(seat); inc != nil && canVote(inc) && !slices.ContainsFunc(s.live, inc.restartedAs) {
			voters = append(voters, inc)
		}
	}
	voters = slices.Concat(voters, s.live)
	if i := slices.IndexFunc(voters, isHeardVoter); i >= 0 {
		return s.inPlaceOfNewcomer(chosen, voters[i])
	}
	if len(voters) > len(s.live) {
		return s.inPlaceOfNewcomer(chosen, voters[0])
	}
	return chosen
}

// inPlaceOfNewcomer gives a worker a free seat, or else that of the last one that cannot vote yet, if there is one.
func (s *State) inPlaceOfNewcomer(chosen []*incarnation, inc *incarnation) []*incarnation {
	if slices.ContainsFunc(chosen, inc.clashesWith) {
		return chosen
	}
	if len(chosen) < panelSeats {
		return append(chosen, inc)
	}
	for i, other := range slices.Backward(chosen) {
		if !s.hasKeys(other) || other.Last.DiskFailing {
			return append(slices.Delete(chosen, i, i+1), inc)
		}
	}
	return chosen
}

// clashesWith goes by the boot too, since a claim names its seat by that.
func (inc *incarnation) clashesWith(other *incarnation) bool {
	return other.Worker.Name == inc.Worker.Name || other.Worker.Boot == inc.Worker.Boot
}

// noteStall counts stalls that are close together as one.
func (inc *incarnation) noteStall(now time.Time) {
	if !inc.Last.Stalled {
		return
	}
	if now.Sub(inc.stalledAt) > timing.QuietAfter {
		inc.stalledSince = now
	}
	inc.stalledAt = now
}

func (s *State) allSilent() bool { return s.appliedAt.Sub(s.lastRenewedAt) > hearAllWithin }

func (s *State) noteRenewal(at time.Time) {
	if s.allSilent() {
		s.heardAgainAt = s.appliedAt
	}
	if at.After(s.lastRenewedAt) {
		s.lastRenewedAt = at
	}
}

// improve swaps at most one witness of a full panel for a better one.
func (s *State) improve(chosen, others []*incarnation) []*incarnation {
	for i, inc := range chosen {
		rest := slices.Delete(slices.Clone(chosen), i, i+1)
		best := s.best(others, rest)
		if best != nil && s.rank(best, rest) > s.rank(inc, rest) && (s.head.Panel.Fast || !s.healthy(inc)) {
			return append(rest, best)
		}
	}
	return chosen
}

func (s *State) best(candidates, beside []*incarnation) (best *incarnation) {
	bestRank := -1
	for _, inc := range candidates {
		if rank := s.rank(inc, beside); !slices.ContainsFunc(beside, inc.clashesWith) && rank > bestRank {
			best, bestRank = inc, rank
		}
	}
	return best
}

// rank puts health first, then keeping up, then a zone of its own, then a host of its own, then the operator's preference.
func (s *State) rank(inc *incarnation, beside []*incarnation) (rank int) {
	if s.healthy(inc) {
		rank += 16
	}
	if s.keepsUp(inc) {
		rank += 8
	}
	if !slices.ContainsFunc(beside, func(other *incarnation) bool { return other.Worker.Zone == inc.Worker.Zone }) {
		rank += 4
	}
	if !slices.ContainsFunc(beside, func(other *incarnation) bool { return other.Worker.Host == inc.Worker.Host }) {
		rank += 2
	}
	if inc.Worker.PreferredWitness {
		rank++
	}
	return rank
}

func (s *State) healthy(inc *incarnation) bool {
	panel := s.head.Panel
	allowed := settleWithin
	if inc.Last.CatchingUp {
		allowed = catchUpWithin
	}
	stuck := !panel.Fast && seated(panel.Seats, inc) && inc.Last.SettledEpoch != panel.Epoch &&
		s.age(s.head.EpochBeganMs) > allowed && s.settledSeats() > 0
	return !inc.Last.DiskFailing && !stuck
}

// keepsUp asks more of a candidate than of a witness. In an overload all workers stall by turns, and each copy adds to it.
func (s *State) keepsUp(inc *incarnation) bool {
	if seated(s.head.Panel.Seats, inc) {
		return !inc.Last.Stalled || inc.stalledAt.Sub(inc.stalledSince) < stalledAfter
	}
	return !inc.Last.Stalled && s.appliedAt.Sub(inc.stalledAt) > calmFor
}

// keyTrouble says why the cell may be deciding no keys, if the ledger knows of a reason.
func (s *State) keyTrouble() string {
	seats := s.head.Panel.Seats
	canWrite := func(seat *nodev1.Seat) bool {
		inc := s.occupant(seat)
		return inc == nil || !inc.Last.DiskFailing
	}
	switch {
	case len(seats) > 0 && !slices.ContainsFunc(seats, canWrite):
		return "the disks of all its witnesses are full or failing"
	case s.missingMap():
		return "none of its witnesses has yet got the keys from the earlier ones"
	case !s.head.Panel.Fast && s.head.Panel.Rebuild && s.hasUnreadKeys() && !s.hasLastMaps():
		return "the store fails to read a segment that may have some of its keys; mend that, or run swarmbox accept-key-loss"
	}
	return ""
}
