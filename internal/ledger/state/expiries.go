package state

import (
	"maps"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/results/feedindex"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A reader's first pages may leave a cell out, so its cursor has no position there, but only the time at which it began.
// In a cell that is older than its retention something is always expiring. So the cell remembers whose entries that was,
// and refuses such a cursor only if its own run may have lost some.

const (
	// maxExpiries covers a quarter of an hour. Of earlier ones, and of those with too many runs, only the time is kept.
	maxExpiries, maxRunsOfExpiry = 32, 4096
)

// noteExpiry is called before the feed expires through a position.
func (s *State) noteExpiry(through uint64) {
	h := s.head
	if through <= h.FeedExpired {
		return
	}
	h.Expiries = append(h.Expiries, &ledgerv1.Expiry{AtMs: s.steadyMs(), Runs: s.runsThrough(through)})
	if len(h.Expiries) > maxExpiries {
		h.Expiries = h.Expiries[1:]
		h.Expiries[0] = &ledgerv1.Expiry{AtMs: h.Expiries[0].AtMs}
	}
}

// runsThrough returns the fingerprints of the runs that may have entries up to a position, or nil if they are too many.
func (s *State) runsThrough(through uint64) []uint32 {
	runs := map[uint32]bool{}
	for _, file := range s.head.IndexFiles {
		if file.After >= through {
			break
		}
		for _, fingerprint := range file.Runs {
			runs[fingerprint] = true
			if len(runs) > maxRunsOfExpiry {
				return nil
			}
		}
	}
	inTail := min(max(through, s.filed()), s.head.FeedHead) - s.filed()
	for _, it := range s.tail[:inTail] {
		runs[s.runsByNumber[it.run].fingerprint] = true
		if len(runs) > maxRunsOfExpiry {
			return nil
		}
	}
	return slices.Sorted(maps.Keys(runs))
}

// expiredUnread reports whether entries of a run may have expired since its reader began.
func (s *State) expiredUnread(req *nodev1.FeedRequest) bool {
	fingerprint := feedindex.Fingerprint(req.Run)
	return req.UnreadMs > 0 && slices.ContainsFunc(s.head.Expiries, func(e *ledgerv1.Expiry) bool {
		_, named := slices.BinarySearch(e.Runs, fingerprint)
		return s.age(e.AtMs) <= time.Duration(req.UnreadMs)*time.Millisecond && (named || len(e.Runs) == 0)
	})
}
