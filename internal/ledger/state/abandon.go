package state

import (
	"math"
	"slices"
	"sort"
	"time"

	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
)

// A worker abandons a candidate if it cannot learn in time whether that won its key. An abandoned candidate never runs, and
// reads lost. It gets no record, since a record would give it the key and a place in the feed. It is an orphan instead, like
// the unpublished candidates of an ended incarnation: if it won, its witnesses have it adopted.

// keptSpans is how many spans of abandoned numbers an incarnation keeps beyond the retention. A winner among them is adopted
// only when its witnesses are back, however long that takes.
const keptSpans = 1024

// spanOf returns the index of the first span that ends after seq, and whether seq is in it.
func (inc *incarnation) spanOf(seq uint64) (int, bool) {
	i := sort.Search(len(inc.Abandoned), func(i int) bool { return inc.Abandoned[i].End > seq })
	return i, i < len(inc.Abandoned) && inc.Abandoned[i].First <= seq
}

func (inc *incarnation) isAbandoned(seq uint64) bool {
	_, found := inc.spanOf(seq)
	return found
}

// abandon may be repeated, even after the candidate has been adopted or has expired.
func (s *State) abandon(inc *incarnation, seq uint64) {
	_, recorded := inc.search(seq)
	i, known := inc.spanOf(seq)
	switch {
	case recorded || known || seq < inc.Last.Settled || seq == math.MaxUint64:
	case i > 0 && inc.Abandoned[i-1].End == seq:
		inc.Abandoned[i-1].End, inc.Abandoned[i-1].AtMs = seq+1, s.steadyMs()
	default:
		inc.Abandoned = slices.Insert(inc.Abandoned, i, &ledgerv1.Abandoned{First: seq, End: seq + 1, AtMs: s.steadyMs()})
	}
}

// takeAbandoned removes a number that is about to get a record, and reports whether it was abandoned.
func (inc *incarnation) takeAbandoned(seq uint64) bool {
	i, found := inc.spanOf(seq)
	if !found {
		return false
	}
	span := inc.Abandoned[i]
	rest := []*ledgerv1.Abandoned{{First: span.First, End: seq, AtMs: span.AtMs}, {First: seq + 1, End: span.End, AtMs: span.AtMs}}
	rest = slices.DeleteFunc(rest, func(a *ledgerv1.Abandoned) bool { return a.First == a.End })
	inc.Abandoned = slices.Replace(inc.Abandoned, i, i+1, rest...)
	return true
}

// abandonedBetween counts the abandoned numbers from first up to, but not including, end.
func (inc *incarnation) abandonedBetween(first, end uint64) (n uint64) {
	i, _ := inc.spanOf(first)
	for ; i < len(inc.Abandoned) && inc.Abandoned[i].First < end; i++ {
		n += min(inc.Abandoned[i].End, end) - max(inc.Abandoned[i].First, first)
	}
	return n
}

func (s *State) expireAbandoned(inc *incarnation, retention time.Duration) {
	n := 0
	for n < len(inc.Abandoned)-keptSpans && inc.Abandoned[n].End <= inc.Last.Settled && s.age(inc.Abandoned[n].AtMs) > retention {
		n++
	}
	inc.Abandoned = slices.Delete(inc.Abandoned, 0, n)
}
