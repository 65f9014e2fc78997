package state

import (
	"slices"

	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A ledger that is rolled back gives the feed's positions out again, and there may be no receipt to show it (rollback.go).
// So the feed is divided into eras, and a cursor names the one in which it was given. A rollback restarts every replica, so
// what is added after it is in a new era. A cursor from the lost history is then beyond the end of its era, or names one
// that never was.

// noteEra comes before each position that is added to the feed.
func (s *State) noteEra() {
	boot, _ := s.latestBootAt(s.head.Entries)
	name := uint32(boot) | 1
	if name != s.latestEra() {
		s.head.Eras = append(s.head.Eras, &ledgerv1.Era{Name: name, After: s.head.FeedHead})
	}
}

// latestEra is zero while the feed is empty.
func (s *State) latestEra() uint32 {
	if len(s.head.Eras) == 0 {
		return 0
	}
	return s.head.Eras[len(s.head.Eras)-1].GetName()
}

// gaveOut reports whether a position may have come from this history, with this origin.
func (s *State) gaveOut(origin, position uint64) bool {
	anyEra, name := nodev1.SplitOrigin(origin)
	if origin != 0 && anyEra != nodev1.OriginOf(s.Life()) {
		return false
	}
	end := s.head.FeedHead
	for _, era := range slices.Backward(s.head.Eras) {
		if name == 0 || name == era.GetName() {
			return position <= end
		}
		end = era.GetAfter()
	}
	// Its era may have been dropped. The reader is then told that it has expired.
	return position < s.head.FeedExpired || name == 0 && position <= end
}

// dropExpiredEras keeps each era that has a position from which the feed can still be read.
func (s *State) dropExpiredEras() {
	h := s.head
	for len(h.Eras) > 1 && h.Eras[1].GetAfter() < h.FeedExpired {
		h.Eras = h.Eras[1:]
	}
}
