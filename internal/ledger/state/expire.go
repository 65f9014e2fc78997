package state

import (
	"slices"
	"time"

	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
)

// lateResultWindow is how long an incarnation is remembered after it ends, with those of its
// sandboxes that have no result. Until then its worker can come back and ship what it recorded.
const lateResultWindow = 7 * 24 * time.Hour

// expire drops all that has outlived its retention, which is what makes memory and disk level off.
func (s *State) expire(e *ledgerv1.Expire) {
	retention := time.Duration(e.RetentionMs) * time.Millisecond
	for number, inc := range s.incarnations {
		abandoned := inc.Ended && s.age(inc.EndedMs) > max(lateResultWindow, retention)
		inc.records = slices.DeleteFunc(inc.records, func(r record) bool {
			closed := r.segment != 0 || r.resultLost && !inc.Ended
			// Only below the settled mark does a missing record read as expired.
			if !abandoned && !(closed && r.seq < inc.Last.Settled && s.age(int64(r.closedS)*1000) > retention) {
				return false
			}
			s.runsByNumber[r.run].Records--
			delete(inc.labels, r.seq)
			return true
		})
		if len(inc.records) < cap(inc.records)/4 {
			inc.records = slices.Clone(inc.records)
		}
		if abandoned {
			delete(s.incarnations, number)
		}
	}
	s.expireResults(max(retention, time.Duration(e.ResultRetentionMs)*time.Millisecond))
	s.expireCancels(retention)
}

func (s *State) expireResults(retention time.Duration) {
	for name, run := range s.runs {
		for len(run.Feed) > 0 && s.age(run.Feed[0].AtMs) > retention {
			run.Expired = run.Feed[0].Entry.Position
			s.head.FeedExpired = max(s.head.FeedExpired, run.Expired)
			run.Feed[0], run.Feed = nil, run.Feed[1:]
		}
		if run.Records == 0 && len(run.Feed) == 0 {
			delete(s.runs, name)
			delete(s.runsByNumber, run.Number)
		}
	}
	// A segment outlives its commit window, or a repeat of its commit could bring it back.
	for len(s.head.Segments) > 0 && s.age(s.head.Segments[0].AtMs) > max(retention, commitWindow) {
		delete(s.segments, nameOf(s.head.Segments[0].Name))
		s.head.Segments[0], s.head.Segments = nil, s.head.Segments[1:]
		s.head.SegmentsDropped++
	}
}
