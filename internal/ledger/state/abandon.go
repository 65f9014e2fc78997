package state

import (
	"math"
	"time"
)

// A worker abandons a candidate if it cannot learn in time whether that won its key. An abandoned candidate never runs, and
// reads lost. It gets no record, since a record would give it the key and a place in the feed. It is an orphan instead, like
// the unpublished candidates of an ended incarnation: if it won, its witnesses have it adopted.

// keptAbandoned is how many abandoned numbers an incarnation keeps beyond the retention. A winner among them is adopted
// only when its witnesses are back, however long that takes.
const keptAbandoned = 8192

func (inc *incarnation) isAbandoned(seq uint64) bool { return inc.abandoned.get(seq) != nil }

// abandon may be repeated, even after the candidate has been adopted or has expired.
func (s *State) abandon(inc *incarnation, seq uint64) {
	if _, recorded := inc.search(seq); !recorded && !inc.isAbandoned(seq) && seq >= inc.Last.Settled {
		inc.abandoned.insert(record{seq: seq, closedS: s.clockS()})
	}
}

// takeAbandoned removes a number that is about to get a record, and reports whether it was abandoned.
func (inc *incarnation) takeAbandoned(seq uint64) bool { return inc.abandoned.delete(seq) }

func (s *State) expireAbandoned(inc *incarnation, retention time.Duration) {
	left := inc.abandoned.between(0, math.MaxUint64)
	inc.abandoned.deleteFunc(func(r record) bool {
		if left <= keptAbandoned || r.seq >= inc.Last.Settled || s.age(int64(r.closedS)*1000) <= retention {
			return false
		}
		left--
		return true
	})
}
