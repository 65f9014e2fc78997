package spool

import (
	"cmp"
	"slices"

	"github.com/swarmbox/swarmbox/internal/wal"
)

// A result that a collector could not store stays where it is, and those behind it go first. That needs no room on the disk,
// and frees some: only the file that holds it is kept.

type postponed struct {
	exit
	// turn is how far the spool is shipped before this is sent again.
	turn wal.Pos
}

func (s *Spool) postpone(e exit) {
	_, durable, _ := s.log.Bounds()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.postponed = append(s.postponed, postponed{e, durable})
	s.postponedBytes.Add(int64(e.bytes))
}

// dueAgain returns the first postponed records, for as long as their turn has come and they are in the order of the log.
func (s *Spool) dueAgain() (due []postponed) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, p := range s.postponed {
		if int64(p.turn) > s.shipped.Load() || i > 0 && p.at < due[i-1].at {
			break
		}
		due = append(due, p)
	}
	return due
}

// forgetPostponed drops the first n.
func (s *Spool) forgetPostponed(n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.postponed[:n] {
		s.postponedBytes.Add(-int64(p.bytes))
	}
	s.postponed = slices.Delete(s.postponed, 0, n)
}

func (s *Spool) postponedPositions() (positions []wal.Pos) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.postponed {
		positions = append(positions, p.at)
	}
	return positions
}

// search finds a position among records that are in the order of the log.
func search(records []postponed, at wal.Pos) (index int, found bool) {
	return slices.BinarySearchFunc(records, at, func(p postponed, at wal.Pos) int { return cmp.Compare(p.at, at) })
}
