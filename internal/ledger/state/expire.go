package state

import (
	"slices"
	"sort"
	"time"

	"github.com/swarmbox/swarmbox/internal/timing"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
)

const (
	maxExpireEvery = 30 * time.Second
	// maxDrops is the most records, and the most runs, that one entry drops. That takes a few tenths of a second.
	maxDrops = 64 << 10
	// noteExpiryAhead gives collectors time to note an expiry before it is due. It is no more than clockS adds to each retention.
	noteExpiryAhead = maxClockStep
	// segmentGrace keeps a segment for a reader that listed it just before it expired.
	segmentGrace = 10 * time.Second
)

// expire drops all that has outlived its retention, which is what makes memory and disk level off.
func (s *State) expire(c *ledgerv1.Expire) {
	s.head.Upgraded = s.head.Upgraded || c.Upgraded
	s.expireResults(s.keptResults())
	s.expireSpent()
	s.expireCancels(s.Retention())
	s.expirePauses(c.KeepsResumes)
	s.expireRecordsAndRuns()
}

// keptResults is the result retention, with what clockS allows for records.
func (s *State) keptResults() time.Duration { return s.ResultRetention() + maxClockStep }

// expireRecordsAndRuns drops only so many, since no lease is renewed meanwhile. The leader proposes it again for the rest.
func (s *State) expireRecordsAndRuns() {
	records := s.expireRecords()
	runs := s.expireRuns()
	s.head.MoreToExpire = s.feedIsBehind() || max(records, runs) == maxDrops
}

// expireRecords marks all that have expired, drops the first of them, and returns how many it dropped.
func (s *State) expireRecords() (dropped int) {
	s.noteShipped()
	retention, surplus, surplusTombstones := s.Retention(), s.surplus(), s.surplusTombstones()
	for _, number := range s.Incarnations() {
		inc := s.incarnations[number]
		old := inc.closed() && s.age(inc.EndedMs) > max(keptWholeFor, retention)
		forgotten := surplusTombstones[inc] || old && !s.mayHaveResults(inc) || inc.closed() && surplus[inc] && !inc.Tombstone
		if old && !forgotten && !inc.Tombstone {
			inc.entomb()
		}
		for r := range inc.records.all() {
			s.expireIfDue(inc, r)
		}
		inc.records.deleteFunc(func(r record) bool {
			if dropped == maxDrops {
				return false
			}
			resultMayCome := r.segment == 0 && (inc.Ended || r.resultLost)
			if inc.Earlier && r.expired && r.segment != 0 {
				inc.Counted = inc.Counted.With(r.seq)
			}
			if inc.Tombstone {
				inc.bury(&r)
			} else if !forgotten && (!r.expired || s.keyKeptFor(&r) > 0 || resultMayCome || !inc.gone(r.seq)) {
				return false
			}
			s.releaseRun(r.run)
			inc.UnnotedLosses.Remove(r.seq)
			dropped++
			return true
		})
		s.expireAbandoned(inc, retention)
		if forgotten && len(inc.records) == 0 {
			delete(s.incarnations, number)
			s.numbers.Delete(number)
		}
	}
	return dropped
}

// expireIfDue has an expiry noted first, so that no repair can undo it.
func (s *State) expireIfDue(inc *incarnation, r *record) {
	if !r.closed() || r.expired {
		return
	}
	switch left := s.Retention() - s.age(int64(r.closedS)*1000); {
	case left < 0 && r.expiryNoted:
		s.markExpired(inc, r)
	case left < noteExpiryAhead && !r.expiryNoted && !inc.UnnotedLosses.Has(r.seq):
		inc.UnnotedExpiries = inc.UnnotedExpiries.WithRecent(r.seq)
	}
}

func (s *State) markExpired(inc *incarnation, r *record) {
	r.expired, r.closedS = true, s.clockS()
	s.forgetDamage(r)
	delete(inc.labels, r.seq)
}

// keyKeptFor returns how much longer the key of an expired sandbox must stay bound.
func (s *State) keyKeptFor(r *record) time.Duration {
	return timing.KeyKept - s.age(int64(r.closedS)*1000)
}

func (s *State) expireResults(retention time.Duration) {
	h := s.head
	s.addMark()
	s.ageDroppedMarks()
	h.CommitFromMs = max(h.CommitFromMs, h.ClockMs-min(max(retention, minCommitWindow), commitWindow).Milliseconds())

	s.expireFeed()
	if s.feedIsBehind() {
		return // the feed still refers to old segments
	}
	// A segment outlives its commit window, or a repeat of its commit could bring it back.
	old := s.markOlderThan(retention + segmentGrace)
	for h.SegmentsDropped < old.GetSegments() && len(h.Segments) > 0 && s.uncommittable(h.Segments[0].Name) {
		s.noteSpent(h.Segments[0].Name)
		s.noteDropped(h.Segments[0].Name)
		delete(s.segments, nameOf(h.Segments[0].Name))
		h.Segments = h.Segments[1:]
		h.SegmentsDropped++
	}
	h.Marks = h.Marks[max(0, slices.Index(h.Marks, old)):]
}

// addMark dates the feed's entries and the segments that have come since the last mark.
func (s *State) addMark() {
	s.head.Marks = append(s.head.Marks, &ledgerv1.Mark{AtMs: s.steadyMs(), FeedHead: s.head.FeedHead, Segments: s.segmentCount()})
}

// expireFeed drops the entries that have passed their retention, but only so many of the tail's.
func (s *State) expireFeed() {
	h := s.head
	through := min(s.markOlderThan(s.keptResults()).GetFeedHead(), s.filed()+maxDrops)
	s.noteExpiry(through)
	h.FeedExpired = max(h.FeedExpired, through)
	s.dropTail(h.FeedExpired)
	s.dropExpiredEras()
	for len(h.IndexFiles) > 0 && h.IndexFiles[0].Through <= h.FeedExpired {
		h.IndexFiles = h.IndexFiles[1:]
	}
}

func (s *State) feedIsBehind() bool {
	return s.head.FeedExpired < s.markOlderThan(s.keptResults()).GetFeedHead()
}

// markOlderThan returns the latest such mark, or nil.
func (s *State) markOlderThan(age time.Duration) *ledgerv1.Mark {
	marks := s.head.Marks
	if n := sort.Search(len(marks), func(i int) bool { return s.age(marks[i].GetAtMs()) <= age }); n > 0 {
		return marks[n-1]
	}
	return nil
}
