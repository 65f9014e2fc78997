package state

import (
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/timing"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// This file chooses witnesses. No choice here can give a key two sandboxes; a poor one costs time.

const (
	panelSeats = 3
	// settleWithin is how long a seat may hold up the fast path once another has settled, unless it is making progress.
	settleWithin = 30 * time.Second
	// catchUpWithin is how long it may do so at most, since the ledger has only its word for the progress.
	catchUpWithin = 10 * time.Minute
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
		if inc := s.occupant(seat); inc != nil && inc.Last.Draining == draining && (!s.quiet(inc) || settling || shared) {
			chosen = append(chosen, inc)
		}
	}
	for i := range s.live {
		inc := s.live[(uint64(i)+random>>1)%uint64(len(s.live))]
		heard := inc.Renewed > 0 && !inc.Retired && s.appliedAt.Sub(inc.renewedAt) < timing.QuietAfter && s.heardSinceCatchUp(inc)
		if heard && inc.Last.Draining == draining && !seated(s.head.Panel.Seats, inc) {
			others = append(others, inc)
		}
	}

	if len(chosen) == panelSeats {
		return s.improve(chosen, others)
	}
	for len(chosen) < panelSeats {
		best := s.best(others, chosen)
		if best == nil {
			break
		}
		chosen = append(chosen, best)
	}
	return chosen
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
		taken := slices.ContainsFunc(beside, func(other *incarnation) bool {
			return other.Worker.Name == inc.Worker.Name || other.Worker.Boot == inc.Worker.Boot // a claim names its seat by the boot
		})
		if rank := s.rank(inc, beside); !taken && rank > bestRank {
			best, bestRank = inc, rank
		}
	}
	return best
}

// rank puts health first, then a zone of its own, then a host of its own, then the operator's preference.
func (s *State) rank(inc *incarnation, beside []*incarnation) (rank int) {
	if s.healthy(inc) {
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
	return !inc.Last.Stalled && !inc.Last.DiskFailing && !stuck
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
