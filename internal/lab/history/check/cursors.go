package check

import (
	"slices"

	"github.com/swarmbox/swarmbox/internal/lab/history"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// cursors requires that a feed refuses a cursor only for its age.
func (j *judge) cursors() {
	j.partialAnswers()
	for _, visits := range j.visits {
		for _, v := range visits {
			if v.Code == history.OK {
				continue
			}
			// A page leaves out a cell that is in trouble, so an empty one then says less.
			since := v.CaughtUp
			if i, ok := j.noFeed.find(since, since); ok {
				since = i.from
			}
			// What a reader finds missing from a page may have been stored a moment before it.
			old := v.At.Add(j.e) > since.Add(j.resultRetention-maxStatusLag)
			excused := v.Code == apiv1.Error_bad_request && j.during(v.CaughtUp, v.At, j.newLife) || v.Code == apiv1.Error_result_lost && j.indexWasLost(v.At)
			j.require(cursorExpiry, v.Code == apiv1.Error_expired && old || excused, "a feed refused a cursor that was within its retention", v)
		}
	}
}

// resumed requires that a reader which comes back to its cursor gets what the one that stayed got.
func (j *judge) resumed(s *sandbox) {
	visits, r, l := j.resumedVisits[s.offer.Run], first(s.delivered), first(s.losses)
	if len(visits) == 0 {
		return
	}
	for i, again := range s.resumed {
		if r != nil {
			same := *again
			same.At, same.Resumed = r.At, false
			j.require(resumes, same == *r, "a resumed reader got another result", r, again)
		}
		if i > 0 {
			startedOver := func(v *history.Visit) bool {
				return v.Code != history.OK && v.Code != apiv1.Error_result_lost && s.resumed[i-1].At <= v.At && v.At <= again.At
			}
			j.require(resumes, slices.ContainsFunc(visits, startedOver), "a resumed reader got a result twice", s.resumed[i-1], again)
		}
	}
	losses := j.resumedLosses[s.id]
	switch last := visits[len(visits)-1]; {
	case len(s.resumed) > 0:
	case r != nil && slices.ContainsFunc(losses, func(l *history.Loss) bool { return l.Exited }) && j.damaged(s, losses[len(losses)-1].At):
	case r == nil && (l == nil || len(losses) > 0):
	case last.Code != history.OK || j.during(last.CaughtUp, last.At, j.noFeed):
	case r != nil && r.At > last.CaughtUp, r == nil && l.At > last.CaughtUp:
	default:
		j.require(resumes, j.expiredUnread(s, visits), "a resumed reader skipped an entry of the feed, and was not told", r, l, first(losses), last)
	}
}

// expiredUnread says whether a reader started with no cursor when a sandbox's entry may have expired,
// and had not passed it before.
func (j *judge) expiredUnread(s *sandbox, visits []*history.Visit) bool {
	read := forever
	if r := first(s.delivered); r != nil {
		read = r.At
	}
	for i, v := range visits {
		missed := i == 0 || visits[i-1].Code != history.OK && (visits[i-1].CaughtUp <= read.Add(j.e) || j.during(visits[i-1].CaughtUp, visits[i-1].CaughtUp, j.noFeed))
		if missed && v.At.Add(j.e) > s.lastSignOfLife().Add(j.resultRetention) {
			return true
		}
	}
	return false
}

// damaged says whether damage to a disk can explain that a result could not be read at t. Damage
// excuses only so many results, so it counts this one.
func (j *judge) damaged(s *sandbox, t history.Time) bool {
	exit := s.lastSignOfLife().Add(-j.e)
	r := first(s.delivered)
	inSpool := (r == nil || r.At > t) && s.worker.faults.hit(damages, exit.Add(-recordWithin), min(t, j.shippedBy(s)))
	unrepaired := slices.DeleteFunc(slices.Clone(j.storeFaults), func(f *history.Fault) bool {
		return f.Do == "restore_segments" && orForever(f.Until).Add(faultGap) < t
	})
	if !s.damaged && (inSpool || unrepaired.hit(damages, exit, t.Add(j.e))) {
		s.damaged = true
		j.found.Damaged++
	}
	return s.damaged
}
